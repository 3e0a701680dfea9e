# An edit that is saved again keeps its hold

Area: Backups

**Found by** a tester of the fixes to backups and claims. `accept-loss` saved a stale edit again without its `Hold`, whose grant was lost, and it displaced a landed one.

**Cause.** Each operation was judged by its own parents alone.

**Fix.** An edit whose `Hold` cannot be saved is listed as given up with it.

**Test.** `checks/bugs/tests/backups/saved-again-edit-keeps-its-hold.py`.

**Cost.** Such an edit, and all that follows it, comes back only with that grant. The nodes [save their first one again](rescue-keeps-work-after-a-held-edit.md).
