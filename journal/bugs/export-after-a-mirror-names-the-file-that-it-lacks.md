# An export after a mirror names the file that it lacks

Area: Git

**Found by** a tester of Git. A file that needs a filter stayed old in silence.

**Cause.** A mirror's commit claimed the whole tree of its cut, and later exports read only what had changed since.

**Fix.** The commit names such files under `Ogv-Stale`. Whoever goes on from it reads them again.

**Test.** `checks/bugs/tests/git/export-after-a-mirror-names-the-file-that-it-lacks.py`.

**Cost.** One read for each such file.
