# Python's watchers catch up without bringing the cluster down

Area: Watches and history

Found by a tester of overload. With 1,250 agents in `watch(mine=True)`, the same faults did worse.

**Cause.** Each update of such a watch made two exact lists on every node.

**Fix.** Each is now [one query](watchers-catch-up-cheaply.md) of the author's own files. Long after the faults, 594 a second landed with a p99 of
0.56 s, against 293 and 32 s before this fix. It was measured with six nodes and 600 changes a second, once each, on a machine that was busy with
other work.

**Test.** `checks/bugs/tests/watches/python-watchers-survive-restart-and-freeze.py`.

**Cost.** Catching up took about two more cores across the six nodes for 15 s, at low priority.

**Not enough.** At the script's full size, on 32 cores with little else running, its one run failed: the p99 was 26 s long after the faults. [The admission window](../admission-window.md) came later.
