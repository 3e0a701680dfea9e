# A deepened clone imports no commit twice

Area: Git

**Found by** a tester of the fixes for Git. Deepening a shallow clone, as an import advised, brought old commits in again.

**Cause.** A merged branch reached commits that the clone did not show to be ancestors of the last imported one.

**Fix.** An import from a shallow clone is refused if it plans a commit that is on record. Deepening further, or `--unshallow`, leads on.

**Test.** `checks/bugs/tests/git/deepened-clone-imports-no-commit-twice.py`.

**Cost.** A later import of several commits from a shallow clone reads the records of all earlier ones.
