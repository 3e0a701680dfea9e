# Any undo moves a directory back

Area: Undo

**Found by** a tester of the last fixes. A new file followed a move that an undo by author had taken back.

**Cause.** Only an undo by id recorded the way back.

**Fix.** Every undo records it, also across a chain of moves. And a move no longer counts once most of the directory's files are back, however they came there.

The first attempt missed a directory of one file, whose claim the log shows as a plain edit. It also took a directory that was newer than the cut to have stayed, since the one above it had. A test of MCP showed that.

**Test.** [`new-file-ignores-a-move-undone-by-author.py`](../../checks/bugs/tests/whole/new-file-ignores-a-move-undone-by-author.py), `crates/client/tests/lines/paths.rs`.

**Cost.** A listing for each directory. Not measured.
