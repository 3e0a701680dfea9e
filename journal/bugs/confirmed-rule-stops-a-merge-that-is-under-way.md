# A confirmed rule stops a merge that is under way

Area: Branches and review

**Found by** a tester of the gate. `protect` succeeded, and a branch read as needing an approval. Then its merge landed.

**Cause.** The gate runs once, before the witnesses are asked.

**Fix.** Once all nodes have a rule, its node looks, and waits for the merges that are pending then, [as for a close](branch-that-was-closed-is-not-merged.md). The rule's token has their ends.

**Test.** `checks/bugs/tests/branches/confirmed-rule-stops-a-merge-that-is-under-way.py`.

**Cost.** A rule takes two more looks, and is not confirmed while such a merge hangs.
