# The undo of a restore splits changes that land at that moment

Area: Undo

**Found by** the history check, in 1 of 24 runs with nine authors, while a killed node was coming back. **Still open**, with no test: it did not show on one node, and its record was not kept.

A decision restored a deleted file. While that was being undone, three changes to three files each landed with an edit of it. The undo was told that it had applied, and the file was deleted.
Those edits waited in a `deleted_and_edited` conflict, and the changes' other files stayed in the tree. Nothing was lost.

**Cause.** Not traced, and no fix was tried.
