# A view in a cut retries a near holder

Area: The feed and the layout

**Found by** a tester, on the way to another bug. A view stalled for 6 s at the start of a cut.

**Cause.** A near holder had refused a fetch a moment too early, and the fetch then waited for far ones that were cut off.

**Fix.** A fetch starts again once all that it still waits for have been silent for a second.

**Test.** `checks/bugs/tests/feed/view-in-a-cut-retries-a-near-holder.sh`.

The seed no longer fails, but any change to the nodes' messages would have that effect, so it is weak evidence.

**Cost.** None.
