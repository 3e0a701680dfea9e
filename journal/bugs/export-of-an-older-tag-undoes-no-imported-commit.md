# An export of an older tag undoes no imported commit

Area: Git

**Found by** a tester of clients. Merging and importing it deleted a later commit's file on both sides.

**Cause.** The export descended from the branch's tip, and so from imports that its cut lacked.

**Fix.** That is refused, and another `--branch` takes it.

**Test.** `checks/bugs/tests/git/export-of-an-older-tag-undoes-no-imported-commit.py`.

**Cost.** None that was measured.
