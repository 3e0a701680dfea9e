# A queue's failure takes an earlier pass back

Area: Whole changes

**Found by** a tester of the gate. A queue with two jobs failed a branch that had passed `ogv test`, and `ogv submit` merged it all the same.

**Cause.** The failure named the states of its whole prefix, and only one with just the same states took a pass back.

**Fix.** Any failure whose last state is the branch's takes its earlier passes back.

**Test.** `checks/bugs/tests/branches/queues-failure-takes-an-earlier-pass-back.py`.

**Cost.** None.
