# Readers of large files fit in memory

Area: Crashes and limits

Found by a tester of limits. Twenty readers of five lines each, in text files of 52 MiB, aborted a node with 2 GiB.

**Cause.** Loads were bounded by their number and not by their size.

**Fix.** The view counts the bytes of each file's patches. A look at a file with over 4 MiB of them waits for four times that much room, out of as much as the
caches have, and one that needs more goes alone. This is in the view, so it also holds for checks of edits, checkouts and searches.

**Test.** [`readers-of-large-files-fit-in-memory.py`](../../checks/bugs/tests/limits/readers-of-large-files-fit-in-memory.py).

**Cost.** Large files are loaded fewer at a time, and a file with a long history counts as large. Not measured. Views are rebuilt once.
