# A working copy's new files ignore the moves that it has made

Area: Working copies

**Found by** a tester of the last fixes, as two regressions. A file followed a move that its author had made, and after a swap of two directories a new file was held for nothing.

**Cause.** A land was judged from the oldest cut at which a new file's neighbour had been seen, and that cut lacks the copy's own moves. Keeping a held file then followed every move in history.

**Fix.** A neighbour counts only if it has really gone with the move. The land names, in the label `ogv.stays`, the directories whose later moves its author knows. The `Void` rests on the cut that was judged from, and keeping the change follows only moves after that.

**Test.** [`new-file-ignores-a-move-that-its-author-made.sh`](../../checks/bugs/tests/whole/new-file-ignores-a-move-that-its-author-made.sh), [`new-file-lands-after-own-swap-of-directories.sh`](../../checks/bugs/tests/whole/new-file-lands-after-own-swap-of-directories.sh), `crates/client/tests/lines/paths.rs`.

**Cost.** A few reads when a move has been missed. Not measured. The label has room for 78 directories.
