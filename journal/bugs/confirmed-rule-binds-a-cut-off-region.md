# A confirmed rule binds every region

Area: Branches and review

**Found by** a tester of faults. `protect` succeeded during a `regional` partition, and the other side then took an unreviewed edit.

**Cause.** A rule was acknowledged like any write, once one group had saved it.

**Fix.** The node first asks every other to apply it. It answers `not_confirmed` if one is behind, or if the silent ones are a majority of a group. Requiring an answer from all was not chosen, as one dead node would then stop every `protect`. So a single silent node may still take a write in the moment after it comes back.

**Test.** `checks/bugs/tests/branches/confirmed-rule-binds-a-cut-off-region.py`.

**Cost.** `protect` takes one more round trip, and up to 4 s while a node is silent. It exits with 75 during a `regional` partition.
