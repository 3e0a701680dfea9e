# A pick moves a file within its directory's old place

Area: Branches and review

**Found by** a reader of the fix for new files. A picked move went to a directory that only main had, and a picked rename within that was refused.

**Cause.** Only new files followed their neighbours.

**Fix.** Both ends of a move do.

**Test.** `checks/bugs/tests/branches/pick-moves-a-file-within-its-directorys-old-place.py`.

**Cost.** One more read for each file of a pick that changes a name.
