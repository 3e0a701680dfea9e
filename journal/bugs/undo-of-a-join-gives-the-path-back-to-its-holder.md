# The undo of a join gives the path back to the file that had it

Area: Undo

**Found by** a tester of earlier fixes, from a record on which the history check had failed. A restored file waited for a path that a newer one had. After `--all` and its undo the restored file had the path, so half of a landed change was out of the tree.

**Cause.** The undo ranks the two names to see which had the path. It took a name for firm only if a claim had given it. But a name is firm too if a claim keeps it, as the restoring decision had kept the holder's.

**Fix.** The trace says whether each name is firm, by reduction's own test, and the undo ranks by that.

**Test.** `checks/bugs/tests/undo/undo-of-a-join-gives-the-path-back-to-its-holder.py`.

**Cost.** A trace has one more field on the wire.
