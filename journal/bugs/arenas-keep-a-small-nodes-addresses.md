# A node of 1 GiB aborts with half of that free

Area: Crashes and limits

**Found by** a seeded test of inputs near the limits. After several in a row, the node had mapped 886 MiB with at most 499 resident, and an allocation failed.

**Cause.** Each of the allocator's arenas keeps the addresses that it has had, and those count against a `ulimit`. None uses another's.

**Fix.** An allocation that fails purges all arenas, and is tried in each. One arena for all would have done too, but at a cost to every allocation.

**Test.** `checks/bugs/tests/limits/several-inputs-at-the-limits-stop-no-small-node.py` passed in two runs of two on two cores. It takes four where it can, and each thread counts against the cap, so it stays marked as a race until it has passed there.

**Cost.** One comparison for each allocation.
