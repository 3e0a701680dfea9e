# Keeping a later change lands an earlier list entry

Area: Whole changes

**Found by** three testers, each alone: of edits, of network cuts, and of the final build. **Still open.** Two changes are held, and the second one's list entry is built
on the first one's. Keeping the second puts both entries in the list, and a drop of the first leaves its entry. It takes changes signed ahead, or plain lands in a
`regional` cut. 41 of 300 random stories about lists ended so.

**Cause.** From reading only. The decision takes the entry with the held edits that it is built on. `refuse_half_of_another` in `crates/repo/src/deciding/decide.rs` looks only at
claimed edits, and a list entry is not claimed.

**No fix was tried.** No fix of this release brought it: 0.2.0 does it too. Before f44f3d9b the changes were split even before the decision.

**Test.** [`keeping-a-later-change-leaves-an-earlier-list-entry-held.py`](../../checks/bugs/tests/whole/keeping-a-later-change-leaves-an-earlier-list-entry-held.py), which is marked as a known issue.
