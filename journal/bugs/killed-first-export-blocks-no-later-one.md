# A killed first export blocks no later one

Area: Git

**Found by** a tester's random kills under load. Each later export said that the folder was no Git repository.

**Cause.** The repository was made in place, and only in an empty folder.

**Fix.** It is made in a directory within that folder, and moved up. While that directory is there, the next export finishes the work. A rename from beside the folder would fail at a mount point.

**Test.** `checks/bugs/tests/git/killed-first-export-blocks-no-later-one.py`.

**Cost.** None.
