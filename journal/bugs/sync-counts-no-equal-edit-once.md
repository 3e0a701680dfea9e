# A sync counts no equal edit once

Area: Working copies

Found by a tester of clients. Two people raised a counter from 41 to 42. One synced before landing, was told that all was up to date, and had nothing
to land.

**Cause.** A sync merged as Git does, and took a change that both sides had made for one.

**Fix.** A plain sync leaves such a file, as it does for any other change to the same lines. `sync --merge` counts the two as one. So does a sync
after a decision on the copy's own recalled edits.

**Test.** `checks/bugs/tests/copies/sync-counts-no-equal-edit-once.sh`.

**On the way.** The test that a detour to a tag uses, of merging back, can also fail where a diff is ambiguous. So this asks only for an equal hunk.

**Cost.** Whoever has made the same change in two places, as with a formatter, needs `sync --merge`. Two more diffs for each file that is merged.
