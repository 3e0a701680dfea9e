# A repeated tag named an old cut

Area: Clients

**Found by** a tester of the fixes to repeats. `tag v1` reached no node. A seat died, a fix landed, and a second `tag v1` succeeded without that fix.

**Cause.** [Our own fix](repeated-tag-met-its-own-first-try.md) sent the first try again whenever the nodes could not say whether it was saved. We had taken that for a cost, but a tag never moves.

**Fix.** The repeat then fails retryably.

**Test.** `checks/bugs/tests/clients/repeated-tag-has-what-was-seen-while-a-seat-is-down.py`.

**Cost.** That name waits until the seat is back or replaced. Any other can be given at once.
