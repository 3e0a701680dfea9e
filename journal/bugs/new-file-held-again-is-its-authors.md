# A new file that is held again is its author's

Area: Undo

**Found by** a tester who followed the manual's caveats. After the undo of a drop, the held file had the undoer's name, and its author was not told.

**Cause.** The copy is another file, so its track cannot [compare it with the original](edit-held-again-is-its-authors.md).

**Fix.** The copy already credits all its lines to the original, and names that edit. A track now reports such a file under the credited author. So that nobody can put a path
in another's name, admission checks that the original created the same path with the same mode.

**Tests.** `checks/bugs/tests/undo/new-file-held-again-is-its-authors.py`, and two in `crates/client/tests/lines/undo.rs`.

**On the way.** The first try changed nothing, as the name track was given a new file without its credits. An empty file has no line to credit, and keeps the undoer's name.

**Still open** for an empty file: `checks/bugs/tests/undo/empty-file-held-again-is-its-authors.py`. A track sees one file, so the copy itself must name the author, and only a credit can.
Nodes refuse a credit of no lines, so admitting one takes a new feature level. A client could look the original up and print its author, but `--mine` and notices come from the nodes' index, and would disagree.

**Cost.** Views are rebuilt once.
