# An entry in a former list splits no change

Area: Whole changes

**Found by** a tester of clients. A changelog was deleted, archived under another name, or made binary. A stale change with an entry for it said "Held", but its other files were in the tree.

**Cause.** An entry is loose if the path that its author read is a list. A claim's trial passes over loose edits, because a node keeps them later. No node keeps one in a file that is a list no longer.

**Fix.** After each look, the driver reads the start of each file with a loose edit. The change is held whole if that file is deleted, or if it is binary or has no rule and the entry no longer fits.
Deciding this when the change is signed would have missed one that is stored and sent later.

**Test.** `checks/bugs/tests/whole/entry-in-a-former-list-splits-no-change.py`.

**Cost.** One more round trip for each attempt at a change with such an entry, and a node that drives a claim reads its parts. Neither was measured.

**Left.** A loose edit makes no rivals. So a delete or a rename that lands between that read and the `Publish`, or beyond a `regional` cut, still leaves the entry in a conflict by itself.
