# Edits go on while a node's own group is down

Area: The feed and the layout

**Found by** a tester of the fixes to backups and claims. With `regional` placement and two of a region's three seats down, the third refused every edit.

**Cause.** The fix for [stale edits after a freeze](stale-edits-are-held-after-a-freeze.md) asked only the region's own groups.

**Fix.** It asks those first, and other regions' if they are down.

**Test.** `checks/bugs/tests/feed/edits-go-on-while-the-own-group-is-down.py`.

**Cost.** None.
