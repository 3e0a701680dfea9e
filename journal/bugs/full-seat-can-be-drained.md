# A seat that restarted on a full disk could not be drained

Area: The feed and the layout

**Found by** a tester of the operator's tools. Every rebalance waited for that node, which stays `recovering`.

**Cause.** The command waited until all nodes were `ready`.

**Fix.** A node that is being drained need only serve.

**Test.** `checks/bugs/tests/feed/rebalance-works-after-a-full-seat-restarts.py`.

**Cost.** None.
