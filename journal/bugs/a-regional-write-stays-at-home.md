# A regional write stays at home

Area: The feed and the layout

**Found by** a full run of the project's checks. In a `regional` cut, on a loaded machine, a change once waited in vain for a rival claim.

**Cause.** It was not traced. By reading, a write that a slow home node has in hand is also sent to another region. A claim can so be saved on both sides of a cut, and
published on one. The other side would now void its copy.

**Fix.** With `regional` placement, a write goes abroad only once no home node that shows life has it in hand.

**Test.** `with_regional_placement_a_write_leaves_home_only_when_no_node_there_has_it_in_hand`, on a paused clock.

**Cost.** A write waits for a slow home node to answer or refuse, and for about 2 s if all are frozen.
