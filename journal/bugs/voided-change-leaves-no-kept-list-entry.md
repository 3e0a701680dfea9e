# A list entry that a node has kept outlives its voided change

Area: Whole changes

**Found by** a tester who checked a record of requests. It is open.

**Cause.** In a `regional` cut, a change lands with a stale entry, and a node keeps that by copying it. The heal voids the change. The copy is an ordinary edit, so it stays.

**Tried.** Undoing the node's decision after the `Void`, by hand. The list still had the entry a second later, and at each look after that.

**Ruled out, by argument.**

- To remove the copy would lose the entry if the change is then kept, since the original is settled.
- To keep no entry during a cut would undo [another fix](list-entries-land-in-a-long-cut.md).
- The copy cannot be made to depend on the claim without a change to reduction.

A driver could make a stale entry again during a cut, so that no copy is needed. That would not help a change that is stored and sent later, and it was not built.

**Test.** `checks/bugs/tests/whole/voided-change-leaves-no-kept-list-entry.py`.
