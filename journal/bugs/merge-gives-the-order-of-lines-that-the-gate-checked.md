# A merge cannot reorder a protected file

Area: Branches and review

**Found by** a tester of the gate. A merge that was built by hand removed two lines, and put them back as entries whose stamps swapped them.

**Cause.** The gate only predicted the result of whatever the parts did, and reduction orders entries by their stamps.

**Fix.** The gate works out the branch's net change itself. Each file's edits must give the same names, spend the same gaps and write the same bytes in the same manner, and no other file may be edited. Plain equality of the edits was not chosen: the gate reads a later cut than the client, so any other edit of the same file would fail an honest merge. In a protected file, an entry must also name the one above it.

**Wrong guess.** The first version compared the `after` of each entry and rename with that of the gate's own draft. But the gate's cut has the merge's pending edits, which are the deepest, so no honest rename in a protected path could merge. `protected-lists-and-renames-merge-side-by-side.py` shows that.

**Test.** `checks/bugs/tests/branches/merge-gives-the-order-of-lines-that-the-gate-checked.py`.

**Cost.** The gate makes one more diff of each file. Not measured. Of two merges that add to a protected list at once, one is refused. `submit` signs it again until its time is up.
