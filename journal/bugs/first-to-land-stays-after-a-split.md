# The first edit to land stays after a split network

Area: Whole changes

**Found by** a tester who recorded clients under faults. With `global` placement, the network split so that each part had most of one replica group. Both took edits of the same lines. At the heal nodes held the earlier one, or both, and the file went back.

**Cause.** A node took any pack that it had not heard of for one that was [saved late](late-edit-gives-way.md). Each part judged the other's so.

**Fix.** Before it holds an edit, a node asks the pack's writer whether that was saved before the displaced work had stood for 1.5 s. Only one of two edits can fail that. Writers remember their last two minutes.

**Still open.** Both parts take edits, so the stale one is told that it has landed, and is held at the heal. A rule that only one part can meet was not built. Three nodes that are all of one group cannot tell a split from the death of the other three,
so any such rule stops all writes when one of two groups is lost. `checks/bugs/tests/whole/split-network-lands-no-stale-edit.py` shows it.

**Test.** `the_first_to_land_stays_when_both_parts_of_a_split_network_have_written`, in the simulator's `stories/late.rs`.

**Cost.** One call between nodes before such a hold. Of two edits that are both over a minute old at the heal, rank decides.
