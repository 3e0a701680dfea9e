# Conditions and moves land again after a freeze

Area: Whole changes

**Found by** a tester who recorded clients through faults. Twelve nodes landed 55 changes a second, all with a condition or a move, from clients that gave up after a second. After a freeze of 12 s they landed none, and stayed busy for minutes after the clients had gone.

**Cause.** Each copy that was sent again had its condition checked on all shards, before it met the first. Trials had no deadline, and their queue no bound.
And a trial grew dearer with the backlog: it replayed the names of every file that any move had stirred since its condition's cut, and of the files of every pending claim.

**Fix.** A copy waits for the one that its node has in hand, and then needs no check if that is saved. A trial is called off on every node at its deadline, and only so many wait. A condition looks only at files that have ever been within its paths.

**Test.** `checks/bugs/tests/whole/conditions-and-moves-land-again-after-a-freeze.py`, which landed 50 a second after the freeze and 52 before. `copies_of_a_change_join_the_first_before_its_condition_is_checked` counts the checks: 20 copies took 20, and now take one.

**Cost.** A copy that comes while the first is still being saved waits for that to succeed or fail.
