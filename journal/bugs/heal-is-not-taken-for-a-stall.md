# A heal is not taken for a stall

Area: Whole changes

**Found by** the simulator. Just after a `regional` heal, a node voided a change that was whole, and another voided its rival. Both were out of the tree.

**Cause.** A node [holds what was saved late](late-edit-gives-way-while-a-region-is-down.md), and leaves out the moments at which a group was apart. In the first moment after the heal the group counted as back,
but the news at hand was up to 750 ms old, and lacked all of its work. So that work seemed to have been saved after that moment.

**Fix.** A group counts as apart for 1.5 s longer.

**Test.** The simulator's check Lasting, which met it once in 2,200 `regional` runs. No story stages it. The first guess was the duty that voids split changes, and a trace of its reasons ruled that out.

**Cost.** A pack that stalls within 1.5 s of such a heal is judged by the moments before the cut.
