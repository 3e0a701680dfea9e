# An undone move of main leads no file astray

Area: Branches and review

**Found by** a reader of the code. After a branch had undone main's move of `src` to `lib`, files that were added to either ended up in `lib`.

**Cause.** An undo that reverses a change file by file left its notes out.

**Fix.** It deletes the move's note, and goes on as an undo on main does. Calling only that second step changed nothing: it takes added files along only if the note is deleted. The undo of one merged work had the same gap.

**Test.** `checks/bugs/tests/branches/undone-move-of-main-leads-no-file-astray.py`.

**Cost.** A listing of the moved directory.
