# An export after a bundle follows a file that the copy moved

Area: Git

**Found by** a tester of the fixes for Git. A restored copy moved a file and caught up by bundle. Its export was refused for lost work, and the advised import held undone work.

**Cause.** A regression: the check that an export's work has survived read files only by path.

**Fix.** Where the path does not show a change, it also reads the file that last had that path. That does not cover a file that the copy deleted, or whose path it gave to another.

**Test.** `checks/bugs/tests/backups/export-after-a-bundle-follows-a-file-that-the-copy-moved.py`.

**Cost.** A search of the log for each such path.
