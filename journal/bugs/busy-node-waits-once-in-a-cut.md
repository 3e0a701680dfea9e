# A busy node waits only once for the other side of a cut

Area: The feed and the layout

**Found by** running the scripts of `regional` cuts on a busy machine, with short pauses of their processes. Scripts of 20 s took up to 326 s.

**Cause.** A node gives up on a group after 5 s of silence, counted from its own last pause, and a pause was any delay of 20 ms. So each such delay made it wait again.
On a busy machine every `latest`, and every change to several files, took 5 to 20 s for as long as the cut lasted, and a client with a shorter timeout got `not_confirmed`.

**Fix.** A pause of under a second earns no new wait for a group that is given up already. A group that has been unheard for 20 s is given up, however many such pauses there were.

**Test.** `a_node_that_keeps_pausing_for_moments_waits_only_once_for_the_other_side_of_a_cut` in `crates/sim/src/stories/feeds.rs`. Without the fix a call took 5,015 ms.

**Not done.** Leaving only the paused time out of the 5 s would shorten the first wait too. But an overloaded node would then give up sooner on groups that are only late.
So the first wait can still take up to 20 s. With pauses of up to 300 ms, `cut-off-claim-blocks-nothing.py` overran its limit of 12 s in 2 of 12 runs, and it now runs alone.
`checks/bugs/tests/whole/busy-node-gives-up-on-a-cut-in-time.py` shows the 20 s, and is expected to fail. The wait stays, since a node that gives up on a group which is only late lets rival changes both land.

**Cost.** No calls or format. Just after a heal a busy node may give an incomplete answer, as an idle one always could.
