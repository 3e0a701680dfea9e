# No tag is exported with an outdated file

Area: Git

**Found by** a tester of Git. A file that needs a filter stayed old in silence.

**Cause.** A mirror's commit claimed the whole tree of its cut, and later exports read only what had changed since.

**Fix.** The commit names such files under `Ogv-Stale`. Whoever goes on from it reads them again.

**Test.** `checks/bugs/tests/git/exported-tag-has-the-file-that-its-mirror-left-out.py`.

**Cost.** One read for each such file.
