# A decision lands no markers

Area: Working copies

**Found by** a tester of clients. `land` refused a file that still had the markers of `sync --merge`, but `decide --file` put the same file in the tree.

**Cause.** Only a land asked the working copy about its markers.

**Fix.** In a working copy, `--file` and `--files` refuse text with the very markers that a sync has written there, wherever the text was read from. Other lines that look like markers stay text.

**On the way.** The first version opened the copy for every merge in it, and so waited for any other command there. It now does so only for text that has such a line.

**Test.** [`decision-lands-no-markers.py`](../../checks/bugs/tests/copies/decision-lands-no-markers.py).

**Cost.** One pass over the merged text. Not measured.
