# A mirror credits an undo to the lines' writer

Area: Git

**Found by** a tester who moved a real project. An undo that was merged through a branch got a commit by whoever had first written the lines.

**Cause.** A merge's commit went to the author of most of its new lines, and restored lines keep theirs.

**Fix.** Only the authors of the branch's works count. The others are co-authors.

**Test.** `checks/bugs/tests/git/mirror-credits-an-undo-on-a-branch-to-its-author.py`.

**Cost.** A picked change is by its picker in the mirror.
