# At level 0, chains of undone and redone restores still go wrong

Area: Undo

**Found by** a tester of the last fix to restores, as three bugs. **All are still open**, and no fix was tried. Each starts with a delete, a stale edit of the file, and several undos of both. None shows at a later level, and that fix brought none of them.

| What happens | Cause | Test, expected to fail |
|---|---|---|
| A redone edit is lost, if a second restore came before the first is redone | From reading: `with_finished` in `edit/src/undoing/undone.rs` picks one restore, and the other keeps the edit as its target | [`level-0-redone-edit-outlives-a-second-restore.py`](../../checks/bugs/tests/undo/level-0-redone-edit-outlives-a-second-restore.py) |
| Undoing a restore brings back a line that stands undone | From reading: it revives what the restore took out, although another undo keeps that line's writer void | [`level-0-undone-line-stays-out-when-a-restore-is-undone.py`](../../checks/bugs/tests/undo/level-0-undone-line-stays-out-when-a-restore-is-undone.py) |
| Undoing an edit's redo deletes the file | Not traced | [`level-0-file-stays-when-an-edits-redo-is-undone.py`](../../checks/bugs/tests/undo/level-0-file-stays-when-an-edits-redo-is-undone.py) |
