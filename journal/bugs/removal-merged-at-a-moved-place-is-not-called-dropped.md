# A removal that is merged at a moved place is not called dropped

Area: Clients

**Found by** a tester of [an earlier fix](edit-that-a-merge-left-out-is-not-called-landed.md), which had caused it. A block had moved, and a decision removed a line there, as a held edit asked. Its author was told that it was dropped.

**Cause.** The decision's place was traced back through spent gaps only, which lead to where the block went.

**Fix.** A removal also counts as taken if the decision removes lines with the same text, and changes something that the edit's rivals wrote. The first try followed copies, and failed: a plain move writes its lines anew.

**Since.** That guess is deleted, for [a third answer](edit-that-a-merge-left-out-is-not-called-landed.md).

**Test.** `checks/bugs/tests/decisions/removal-merged-at-a-moved-place-is-not-called-dropped.py`.

**Cost.** Such a result reads the edits that wrote the removed lines.
