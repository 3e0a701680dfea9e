# A new file stays behind a move on the other side of a cut

Area: Whole changes

**Found by** a tester who checked a record of requests. With `regional` placement, one side of a cut moved a directory and the other added a file to it. After the heal the file was alone in the old directory.

**Cause.** Each side's client looks for the other's work once, as it lands. After a heal a node looks only at conflicts, and this is none.

**Open.** A fix was worked out, and not built. A node may sign no move, so it could only void the change that added the file, with all that was built on it during the cut.
That takes confirmed work out of the tree to mend a path, and the simulator and the history check would each need a new excuse for it. A right fix lets a node sign the move, which needs a new feature level.

**Test.** [`new-file-follows-a-move-across-a-cut.py`](../../checks/bugs/tests/whole/new-file-follows-a-move-across-a-cut.py), which is expected to fail.
