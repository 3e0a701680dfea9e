# An export to a clone that is behind

Area: Git

**Found by** a tester of clients. An export to a clone that lacked only the last imported commit was a root commit, which Git would not merge.

**Cause.** `Imports::find` asks only whether the repository has the last imported commit.

**Fix.** None has been tried. It could take the newest one that the repository has. A mirror that has none of them must not search for it in each round.

**Test.** [`export-descends-from-the-imports-that-a-clone-has.py`](../../checks/bugs/tests/git/export-descends-from-the-imports-that-a-clone-has.py), which is expected to fail.
