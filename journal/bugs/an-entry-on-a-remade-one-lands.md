# A list entry that is built on a remade one lands

Area: Decisions

**Found by** a tester of clients and connectors. It stayed held for good, and no node or bot kept it.

**Cause.** It waits under the first entry's change, although that has landed, and bots pass over held changes.

**Fix.** They decide such a conflict if nothing of the change itself waits in it.

**Test.** `checks/bugs/tests/decisions/list-entry-on-a-remade-one-lands.py`.

**Cost.** No calls or format. Latency was not measured.
