# Adding nodes does not stop claims

Area: The feed and the layout

**Found by** a tester of clusters. `cluster add` opened a group before its machines could run. Claims, backups and restarted nodes waited for it.

**Cause.** The new seats were in the same layout that the machines' folders are made from.

**Fix.** Nodes join as leaves. `cluster rebalance` seats those that are ready, and on one machine `cluster add` does so itself.

**Test.** `checks/bugs/tests/feed/add-does-not-stop-claims.py`.

**Cost.** One more vote. New machines take writes only after the rebalance.
