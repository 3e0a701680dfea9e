# A stale buffer reverts a colleague once its file has a new id or path

Area: Working copies

**Found by** a tester of connectors, after a merge, a second push, a delete and a rename.

**Cause.** Replaced versions were filed under the file's id, and under its path only after a delete. An editor knows only the path.

**Fix.** Each version is filed under both, and a move notes the path that it leaves. A new file there counts as that version if the two are as alike as the ends of a move.

**Test.** `checks/bugs/tests/copies/stale-buffer-of-a-file-with-a-new-id-reverts-nothing.py` and `checks/bugs/tests/copies/stale-buffer-of-a-moved-file-doubles-no-file.py` and `checks/bugs/tests/copies/edited-buffer-of-a-moved-or-deleted-file-adds-no-file.py`.

**Cost.** A sync appends 120 bytes for each file that it replaces, in place of 40.
