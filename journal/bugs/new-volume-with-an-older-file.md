# A new volume with an older file takes back a land

Area: Working copies

**Found by** a tester of working copies. A volume was filled by `cp -r` from an older copy of a directory. The next land took its files for edits, and took back the copy's own last land.

**Cause.** Only a file's time said that it was old, and `cp` gives a new one. The guard against stale buffers knew only the versions that syncs had replaced, as a revert of one's own land is as a rule meant.

**Fix.** Each land notes the versions that it replaces. They join that guard for each file that already differs when it is first seen on a volume. A file that differs there only in its mode stays with its old volume.

**Test.** `checks/bugs/tests/copies/new-volume-with-an-older-file-takes-back-no-land.py`. A random walk of mounts, edits, syncs and lands lost a line in 6 of 40 runs before.

**Cost.** A land appends 40 bytes for each file that it changes, and the texts of the last 16 versions stay in `.ogv/bases`.
