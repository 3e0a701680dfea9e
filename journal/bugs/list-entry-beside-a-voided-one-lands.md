# A list entry beside a voided one lands

Area: Whole changes

**Found by** a tester who checked a record of requests. A heal voided a change. The next change's files stayed in the tree, and its entry waited for good under the voided one, whose drop lost it.

**Cause.** An entry is built on the one beside it. Bots could keep it only with all that is under it.

**Fix.** A node keeps such entries' own lines, in their order, and leaves the held change's out. To void their changes too would take out all that one side had landed since.

**On the way.** Keeping the held change then removed those entries again, as its entry took the place of its rivals. So a loose entry that is kept now goes beside them.

**What is left.** An entry that is not loose, because it was made again or its author had not read the rules, cannot be told from other insertions when it is kept. Entries beside it still wait with its change.
An entry that was put above one which an earlier decision had kept went below it. [That is fixed](list-entry-stays-above-a-kept-one.md), as `list-entry-above-a-kept-one-stays-above.py` shows.

**Tests.** `checks/bugs/tests/whole/list-entry-beside-a-voided-one-lands.py`, and `list-entries-beside-a-held-one-land-in-order.py` beside it.

**Cost.** One more decision by a node.
