# A view in a cut retries a near holder

Area: The feed and the layout

**Found by** a tester, on the way to another bug. A view stalled for 6 s at the start of a cut.

**Cause.** A near holder had refused a fetch a moment too early, and the fetch then waited for far ones that were cut off.

**Fix.** A fetch starts again once all that it still waits for have been silent for a second.

**Test.** `a_view_in_a_cut_soon_asks_a_near_holder_again` in `crates/sim/src/stories/feeds.rs`.

With the fix taken out the view waits up to 4.5 s for a holder that is back, and with it 0.3 s.
The first test replayed the seed that had failed. Any change to the nodes' messages makes a seed play another run, so that passed by chance, and was replaced.

**Cost.** None.
