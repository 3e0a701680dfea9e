# Each author hears of a clash with Git

Area: Git

**Found by** a tester of the Git connector. A commit clashed with Ada's line and Bob's, and the conflict named only Bob.

**Cause.** Git's held edit is built on a scaffold, which reduction sets against one edit.

**Fix.** Against several authors, the held edit is made on the file as it was before their edits, like any stale edit. Reduction then names all who have spent its gaps. The scaffold remains where no such view has Git's base, or where people have moved lines into or out of a stretch that Git changes. At first any move in the file ruled the older view out.

**What was weighed.** A held edit for each author would be several decisions, and the next commit could not be measured from a version that was decided.

**Test.** `checks/bugs/tests/git/each-author-hears-of-a-clash-with-git.py`, `checks/bugs/tests/git/clash-with-two-authors-is-one-decision.py`, `checks/bugs/tests/git/each-author-hears-of-a-clash-with-git-beside-a-moved-line.py`.

**Cost.** A few more reads for such a clash.
