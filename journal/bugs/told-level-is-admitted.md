# A level that a client was told of is admitted

Area: The feed and the layout

**Found by** the simulator. A client that had been told of a new level was refused for good.

**Cause.** A view has an operation once it is saved, which can be before it is acknowledged. So a complete `latest` at another node could lack the raise.

**Fix.** The refusal is final only if every seat is ready and below that level.

**Test.** `a_higher_level_is_refused_for_good_only_if_every_seat_is_below_it` in `crates/sim/src/stories/levels.rs`.

It holds the node to the rule, and does not stage the race. It fails with the fix taken out.
The first test replayed the seed that had failed. Any change to the nodes' messages makes a seed play another run, so that passed by chance, and was replaced.

**Cost.** One call to each seat, for an operation above the node's level.
