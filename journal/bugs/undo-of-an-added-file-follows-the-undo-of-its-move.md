# An added file can be undone after the undo of its directory's move

Area: Branches and review

**Found by** a tester of the fixes to branches. The undo was refused, as later work was said to build on the file.

**Cause.** A regression of [taking added files back](undo-of-a-branchs-own-move-takes-an-added-file-back.md). The first undo's rename no longer fitted without the file.

**Fix.** An undo also gives up a rename that only took the file along from where the undone edit had put it. Such a rename is known by its work, which gives up a directory's move.

**Test.** `checks/bugs/tests/branches/undo-of-an-added-file-follows-the-undo-of-its-move.py`.

**Cost.** None.
