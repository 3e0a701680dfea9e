# A watch by a file's id tells of a rival for its path

Area: Clients

**Found by** a tester of the fixes for HTTP's `file`. Over HTTP, `conflicts` and `watch` with a file's id leave out a conflict over that file's path, and its `contested` notice.

**Cause.** The new filter by a file's id leaves out a conflict over that file's path.

**Fix.** A conflict over a path also counts as that of the file which is in the tree there, and so does its `contested` notice.

**Test.** `checks/bugs/tests/clients/watch-by-a-files-id-tells-of-a-rival-for-its-path.py`.

**Cost.** None.
