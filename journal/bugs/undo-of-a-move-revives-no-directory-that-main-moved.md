# The undo of a move revives no directory that main has moved

Area: Branches and review

**Found by** a tester of the fixes to branches. A branch undid its move of `src` to `lib` after main had moved `src` to `core`. A file that it had added ended alone in `src`.

**Cause.** A regression of [taking added files back](undo-of-a-branchs-own-move-takes-an-added-file-back.md). That renamed them to the old directory, and passed every note there.

**Fix.** From the old directory, they follow the moves that are newer than the undone one.

**Test.** `checks/bugs/tests/branches/undo-of-a-move-revives-no-directory-that-main-moved.py`.

**Cost.** One more read of notes.
