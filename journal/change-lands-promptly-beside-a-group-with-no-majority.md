# A change lands promptly beside a group with no majority

Area: Whole changes

**Found by** a tester of nodes. While a region's group had no majority, each of its clients' changes was listed again until its timeout.

**Cause.** [An earlier fix](change-that-lands-at-home-in-a-cut-stays.md). Each write went to the home node, which refused it, and then abroad, so every attempt seemed to have a twin.

**Fix.** A driver lists a change again at most twice for that reason.

**Test.** `checks/bugs/tests/whole/change-lands-promptly-beside-a-group-with-no-majority.py`.

**A second cause.** The script still failed in some runs. A write that goes abroad waits while a home node has it in hand. The hedges to both other regions waited so, and were let go together, so both saved the claim.
Each could then take the other's copy for the first, and refuse the `Publish`, which by reading is what the 4 s of each attempt were spent on. Now a write also waits while a nearer foreign region has it in hand.
The earlier guess, that a `Publish` was slow to get past the home node, was wrong: that refuses it at once. The quick test is `with_regional_placement_a_write_that_leaves_home_goes_to_one_region`.
If the nearer region is frozen too, the write waits about 2 s longer.

**Cost.** Two needless attempts there. A third that really reaches both sides of a cut can be voided at the heal.
