# The undo of a branch's own move leaves an added file behind

Area: Branches and review

**Found by** a test of [the fix for main's moves](undone-move-of-main-leads-no-file-astray.md).

**Cause.** Such an undo only gives up the move's edits, and the added file has its own.

**Fix.** The undo still gives up the move's edits. If the move had made the directory, it also renames the files that the branch has added there, as on main. To land the reverse change instead would have left a second move in the merge, and given protected files new ids.

**Test.** `checks/bugs/tests/branches/undo-of-a-branchs-own-move-takes-an-added-file-back.py`, and `undo-of-several-moves-takes-added-files-back.py` beside it.

**Cost.** A list of the directory.
