# Wiped seats are not ready while they copy

Area: The feed and the layout

**Found by** a tester, on the way to another bug. With `regional` placement, seats that had all lost their disks showed `ready` while they copied back from another
region.

**Cause.** A seat was ready once it had all that the other seats had.

**Fix.** Its status is `recovering` while a copy within reach has packs that it lacks. Votes do not wait for that, since a copy's pack may be damaged for good.

**Test.** `checks/bugs/tests/feed/wiped-seats-are-not-ready-while-they-copy.py`.

**Cost.** A seat that starts during a cut shows `ready` about a second later.
