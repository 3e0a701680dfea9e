# Reads go on after a restart with two full disks

Area: The feed and the layout

**Found by** a tester of the operator's tools. Two of three seats were full, one land was unconfirmed, and all restarted. None served until room was made.

**Cause.** A seat is `starting` until a majority hold all that any holds, and a node's view waited for its seat.

**Fix.** Reports say whether a disk refuses packs. A seat that only such disks hold up lets views read what it knows to be saved. It votes, seals and vouches no sooner than before, so answers say that they are incomplete.

The tester's remedy was to go by the saved packs as if they were all. That is unsafe: the disks are the same if the land was confirmed, and its second holder is back on an old disk. So a backup must name its cut, and the script now has it do so. It also asks for the warning, and for all nodes to serve.

**Test.** `checks/bugs/tests/feed/reads-go-on-after-a-restart-with-two-full-disks.py`.

**Cost.** A report has one more field.

**The script was flaky,** in 7 runs of 69 on crowded cores, and once in CI. It spoke of a power cut, but left the nodes' shared memory. With that, the two full seats know that they have lost nothing.
If they met before the third had started, they rightly gave a complete answer, where the script wanted a warning. It now clears that memory, and passed 45 runs of 45.
