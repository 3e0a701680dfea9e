# A change lands promptly beside a group with no majority

Area: Whole changes

**Found by** a tester of nodes. While a region's group had no majority, each of its clients' changes was listed again until its timeout.

**Cause.** [An earlier fix](change-that-lands-at-home-in-a-cut-stays.md). Each write went to the home node, which refused it, and then abroad, so every attempt seemed to have a twin.

**Fix.** A driver lists a change again at most twice for that reason.

**Test.** `checks/bugs/tests/whole/change-lands-promptly-beside-a-group-with-no-majority.py`.

**A second fix.** A write that goes abroad waits while a home node has it in hand. The hedges to both other regions waited so, and were let go together, so both could save the claim.
Now a write also waits while a nearer foreign region has it in hand. If that is frozen too, it waits longer. The quick test is `with_regional_placement_a_write_that_leaves_home_goes_to_one_region`.

**Still open.** That was not the cause, or not the only one. The script still failed in 7 of 15 runs, with 11 s and 27 operations for each change, where it had been 19 s and 42. So it is marked.
The times fit a `Publish` that is twice not confirmed in 4 s. A run has that for all its changes or for none, so it may depend on which node has the files' shard. It was not traced.

**Cost.** Two needless attempts there. A third that really reaches both sides of a cut can be voided at the heal.

**Since then** [nodes drive every claim](../witnesses.md), and this scene cannot arise. Its test has gone.
