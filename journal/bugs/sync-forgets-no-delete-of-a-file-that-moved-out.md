# A sync forgot the delete of a file that had moved out

Area: Working copies

**Found by** a tester of the clients. The file was deleted in a partial clone, and someone had moved it out of that. The sync said nothing, and there was nothing to land.

**Cause.** A file that was neither on the disk nor in the clone's part of the tree counted as deleted on both sides.

**Fix.** It is left and named, as an edited one is. With `--merge` the clone follows it.

**Test.** `checks/bugs/tests/copies/sync-forgets-no-delete-of-a-file-that-moved-out.py`.

**Cost.** None.
