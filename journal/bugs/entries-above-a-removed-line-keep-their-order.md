# Entries above a removed line stand out of order

Area: Decisions

**Found by** a tester of the fix that has [a late entry follow its neighbours](late-entry-stays-below-lines-that-were-removed-and-restored.md), which caused it. Three entries above a line that had been removed stood as `C D B`.

**Cause.** A line counted as put back if its writer had not made the gap above it. That is also true of the line below a removal, so the first entry was moved to that line and the others were not. An unseen entry also spoilt the count of lines in an undone rewrite.

**Fix.** Only lines inside the changed stretch count, and unseen entries do not. An entry at the top of the stretch moves only if those lines came back in one hunk with the line above it.

**Test.** `checks/bugs/tests/decisions/entries-above-a-removed-line-keep-their-order.py` and `late-entries-keep-their-order-and-place.py`.

**Cost.** None was measured.
