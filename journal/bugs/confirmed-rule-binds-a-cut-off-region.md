# A confirmed rule binds every region

Area: Branches and review

**Found by** a tester of faults. `protect` succeeded during a `regional` partition, and the other side then took an unreviewed edit.

**Cause.** A rule was acknowledged like any write, once one group had saved it.

**Fix.** The node first asks every other to apply it. It answers `not_confirmed` if one is behind, or if the silent ones are a majority of a group. Requiring an answer from all was not chosen, as one dead node would then stop every `protect`. It [proved necessary](confirmed-rule-stops-a-stalled-edit.md) for seats.

That left a silent node, which checks writes against news of up to 750 ms ago. A first script with dropped packets showed nothing, as `protect` then waits 4 s. With connections that are reset it succeeded at once, and the node took a later write.
So the answer now waits out those 750 ms if any node is silent. A write whose sender says that it has just checked it waits for the news too.

**Test.** `checks/bugs/tests/branches/confirmed-rule-binds-a-cut-off-region.py`, and `feed/confirmed-rule-binds-a-node-that-was-silent.py`.

**Cost.** `protect` takes one more round trip, and up to 4 s while a node is silent. It exits with 75 during a `regional` partition.
