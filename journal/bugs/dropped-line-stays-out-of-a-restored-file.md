# A dropped line stays out of a restored file

Area: Undo

Found by a tester who kept records of clients under load, and in another form by a tester of the core. A decision restored a deleted file with a held line. Its
undo deleted the file again with that line in it, so the conflict showed the line as in the tree, and it returned with the file.

**Cause.** A delete names the edits that it has seen, and cannot name one of its own operation. So an undo could change a file's lines or delete it, but not
both.

**Fix.** The edit of the lines is signed first, as a part of the undo's claim, and the delete names it. If it takes over gaps that the delete must not have
seen, it stays unseen too. This also ends the case in which the file had to stay because lines came back.

**Test.** `checks/bugs/tests/undo/dropped-line-stays-out-of-a-restored-file.py` and `side-in-a-deleted-file-is-not-in-the-tree.py` beside it.

**On the way.** Without claims the edit was first a staged part, on which nothing can build. It is now an operation of its own, tied to the undo by a label. If
such a claim is held and then kept, the file is deleted with its lines as they were.

**Cost.** One more round trip for such an undo. Not measured.
