# Clocks are compared while a region is down

Area: Keys

**Found by** a tester of the fixes to nodes. With one of three regions down, nodes ignored that their clocks were set right, and a clock an hour out raised no alarm.

**Cause.** After [our own fix](wrong-clocks-of-one-region-are-noticed.md), a node that had heard three regions took no comparison with fewer.

**Fix.** With two regions, the time that the node has kept is the third vote. Counting nodes instead would let the larger region's wrong clocks win.

**Test.** `checks/bugs/tests/keys/clocks-are-compared-while-a-region-is-down.py`.

**Cost.** A region that is alone still keeps its time, and notices no wrong clock.
