# A copy knows its own kept move

Area: Whole changes

**Found by** a tester of directory moves. A regression: after a copy's held move was kept, that copy's new file under the old name was held, and keeping it moved it.

**Cause.** The decision records the move, and is later than any cut that the copy has.

**Fix.** A directory that has gone just where one of the copy's own held changes sends it counts as seen. Nor does the decision take along a file that the move's author has put there since.

**Test.** [`new-file-ignores-its-authors-kept-move.sh`](../../checks/bugs/tests/whole/new-file-ignores-its-authors-kept-move.sh).

**Cost.** One more call to land a new path while the copy is ahead of the tree, and more if that directory has moved.
