# A kept undo adds a held list entry

Area: Whole changes

**Found by** a tester of network cuts, in 2 of 120 random scenes. **Still open.** In a cut, Ada lands two changes with neighbouring list entries, and undoes the second.
The heal holds the first, and the undo with it, as its removal is built on the first one's entry. `--all` on the undo then leaves the undone entry in the list, and adds
that of the change which is still held.

**Cause.** From reading only. `keep_entries_beside` in `crates/edit/src/deciding/routine.rs` copies and settles the second entry, and the held removal is not carried to the copy.
`--all` takes the undo's side, which shows the first entry.

**No fix was tried.** Half of it came with a fix of this release, f44f3d9b: before that, only the held change's entry got in. The fix stays, because without it a change
is split even before the decision.

**Test.** [`kept-undo-adds-no-entry-of-a-held-change.py`](../../checks/bugs/tests/whole/kept-undo-adds-no-entry-of-a-held-change.py), which is marked as a known issue.
