# A listed contender can be kept by its id

Area: Watches and history

Found by a tester of working copies. A change that was built on a dropped one was listed under the id of that.

**Cause.** All that waited under a change was merged into one contender, with the id of the change.

**Fix.** Only the edits of that change are merged. The same fix gives other authors their own names.

**Test.** `checks/bugs/tests/watches/listed-contender-can-be-kept.sh`.

**Cost.** None.
