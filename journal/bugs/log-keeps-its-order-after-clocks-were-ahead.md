# The log keeps its order after the clocks were ahead

Area: Watches and history

**Found by** a tester of clocks and partitions. After one pack with a time a day ahead, the log misordered edits that had landed one after the other on different nodes.

**Cause.** Every later pack inherited that time, so only heights ordered them.

**Fix.** A pack whose own time is over 2 s behind the inherited one is ordered by its own, and no sooner than those that it rests on. Letting the inherited time run on at half speed would need no new field,
but one slow node would push it further ahead with each pack. If the clocks are set back twice, heights order the span that repeats.

For the first second the bug stayed. A pack that does not yet rest on the misdated one keeps its true time, and its place cannot depend on packs that it lacks.
The tester's scene went from about ten edits out of place to one. So now, while a view has a pack that is over 2 s ahead, each operation that the node admits rests on that pack.
The first idea was to rest on everything when the node's own time goes back. But a node that sealed nothing meanwhile sees no step. A pack that is sealed before the misdated one arrives is still listed before it.

**Test.** `checks/bugs/tests/watches/log-keeps-its-order-after-clocks-were-ahead.py`, and `log-keeps-its-order-as-clocks-are-set-back.py` beside it. That passed 9 runs of 9 without the fix. `log-keeps-its-order-as-a-busy-cluster-is-set-back.py` fails about half of them.

**Cost.** One more byte in each key of the log's index. Views are rebuilt, and a stored log that was misordered changes its order.
