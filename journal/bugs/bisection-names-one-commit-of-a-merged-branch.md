# A bisection names the commit of imported history

Area: Watches and history

**Found by** a tester of history. `bisect` blamed the tree's visit to a tag on a merged branch. In another history it named all 40 commits of such a branch.

**Cause.** It tested the tree after any pack, and only those. A visit has a pack, and a merged branch has one for all its commits.

**Fix.** It passes over the trees of a visit. Once the ends are one pack apart, it applies that pack's plain edits in the client, and goes on between them. It does so only if they give the later cut's files, and tests no tree that has something which a merge had to put right.

**What was weighed.** A pack for each side commit would slow every import, show readers half a merge, and leave imported history as it is.

**Test.** `checks/bugs/tests/watches/bisection-is-not-misled-by-a-tag-on-a-merged-branch.py`, `checks/bugs/tests/watches/bisection-names-one-commit-of-a-merged-branch.py`, `checks/bugs/tests/watches/bisection-blames-no-commit-for-a-clash-that-its-merge-settled.py`.

**Cost.** One more query for each step.
