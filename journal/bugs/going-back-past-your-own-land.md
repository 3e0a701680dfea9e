# Going back past your own land

Area: Working copies

Found by a tester of working copies and Git. `sync --at` failed with "there is no operation", naming the user's own land.

**Cause.** The change that a left file would miss was looked up at the older cut.

**Fix.** It is looked up in all that the copy has seen.

**Cost.** None that is known; not measured.

**Test.** [`sync-at-works-after-own-land.sh`](../../checks/bugs/tests/copies/sync-at-works-after-own-land.sh).
