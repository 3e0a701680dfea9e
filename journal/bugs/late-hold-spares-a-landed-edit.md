# A late hold spares a landed edit

Area: Whole changes

**Found by** a tester of the core. A node sealed a stale edit with its `Hold`, and was cut off. The edit ceased to be stale, was sent again elsewhere, and landed. At the heal the `Hold` took it out.

**Cause.** A `Hold` bars every copy of an edit, and the second node knew nothing of it.

**Fix.** Before it seals a `Hold`, a node tells the nodes that serve the file, which then find any copy stale. If one does not answer, it seals only once most seats of a group have.
So either nothing is sealed, or the second copy is held too. A `Hold` that binds one copy would have needed a new rule of reduction, in which packs count.

**Tests.** `checks/bugs/tests/whole/late-hold-spares-a-landed-edit.py`, and a story in the simulator's `stories/late.rs`, which moves the cut through the whole exchange.

**What is left.** It takes two faults now: the pack stalls, and the node that checks the second copy has missed the word or restarted. A new file whose path is free again is not looked up,
so there a cut in the moment between the word and the save is enough.

**Cost.** A stale edit waits one more round trip, to the farthest region with `global` placement and at most 400 ms, and costs a call to each node of its file. Not measured.
