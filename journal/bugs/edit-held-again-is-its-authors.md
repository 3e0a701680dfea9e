# An edit that is held again is its author's

Area: Undo

Found by a tester who followed the manual's caveats. After the undo of a drop, the contender had the undoer's name. Its author was not told, and could not keep
it by name.

**Cause.** The undo signs a copy, and nodes index and report an edit under its signer.

**Fix.** A track reports a copy under the author of its original, once it has checked that both make the same change in the same lines. Lists, notices and older
clients all follow from that. No digest has an edit's author.

**Test.** `checks/bugs/tests/undo/edit-held-again-is-its-authors.py`.

**On the way.** A new file that is held again is another file, and format 1 cannot name an original. The first has
[its own fix](new-file-held-again-is-its-authors.md). The second still has the undoer's name, though its lines keep their writers.

**Cost.** Views are rebuilt once.
