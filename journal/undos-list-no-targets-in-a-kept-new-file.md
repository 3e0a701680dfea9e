# Undos list no targets in a kept new file

Area: Undo

**Found by** the account of lines, seed 40422. **Still open.** A held change's new file was kept, and the change was undone twice. Undoing the first undo brought the file back.

**Cause.** The decision makes another file, with lines credited to the change. `undoing` in `crates/repo/src/undo.rs` reaches that file with no operations of its own, so
neither undo lists a target there. Later undos take the first for an ordinary delete, and never hear of the second.

**Attempt.** Where that list was empty, it was given the undone writers of what the file's creation carried. That mended the script, and the other undo and decisions scripts passed.
In 40 random stories of seven steps, five more then matched the same story with no hold. But one got worse, so it stays out. After an edit that replaces one of
the file's lines, an undo of the change and an undo of that edit, the file was deleted, and a redo of the change left it so. Without the attempt the redo gives the right lines.

**A second fault** is behind that, and is open too. `is_theirs` in `crates/edit/src/undo.rs` deletes a file made by a decision when any undo empties it, even one of
someone else's later edit. That delete then stands against a redo of the change. It shows without the attempt if the edit only adds a line; 0.2.0 gets that story right.
The next thing to try is to ask that a carried line's writer be among the targets, together with the attempt, and to run the account on both.

**Tests.** [`kept-new-file-stays-gone-while-one-undo-stands.py`](../checks/bugs/tests/undo/kept-new-file-stays-gone-while-one-undo-stands.py) and
[`kept-new-file-returns-after-a-later-edit-is-undone.py`](../checks/bugs/tests/undo/kept-new-file-returns-after-a-later-edit-is-undone.py), which are expected to fail.
