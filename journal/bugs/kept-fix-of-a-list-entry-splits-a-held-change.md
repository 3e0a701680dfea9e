# A kept fix of a list entry splits a held change

Area: Whole changes

**Found by** a tester of network cuts, though it needs no cut. **Still open.** Ada signs three changes ahead: two with neighbouring list entries, and a fix of the second
entry. The first is held, and a node keeps the second one's entry. The fix is then a conflict that does not name the first change. Keeping it lands the first one's entry,
and `--all` keeps the replaced entry too.

**Cause.** From reading only. `keep_entries_beside` in `crates/edit/src/deciding/routine.rs` settles the second entry although the fix is built on it. The fix's side still shows
the first entry, but no longer waits under that change.

**No fix was tried.** A fix of this release brought it: f44f3d9b. Before that all three were one conflict, and the decision was right. The fix stays, because without it
the second change is split until someone decides.

**Test.** [`kept-fix-of-a-list-entry-splits-no-held-change.py`](../../checks/bugs/tests/whole/kept-fix-of-a-list-entry-splits-no-held-change.py), which is marked as a known issue.
