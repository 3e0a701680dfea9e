# A file stays while its delete stands undone

Area: Undo

**Found by** the account of lines. A decision restored a file, the deleter was undone, and undoing the decision deleted the file again.

**Cause.** An undo counted for a file's name only if it had edited that, or if another undo had done its work.

**Fix.** It also voids a delete that some edit had ended before it. It is stamped after that edit. If it is undone itself, a restore that stands undone no longer ends the delete.

**Tests.** `checks/bugs/tests/undo/file-stays-while-its-delete-stands-undone.py`, and `a_file_stays_while_its_delete_stands_undone` in `crates/client/tests/lines/undo.rs`.

**On the way.** The first try also counted a restore that came after the undo, which could then not be undone. An undo that is refused, as nothing is left, is not recorded and voids nothing.

**Cost.** None.
