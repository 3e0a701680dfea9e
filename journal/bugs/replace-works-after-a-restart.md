# A seat can be replaced after another has restarted

Area: Backups

**Found by** a tester of clusters. With one seat dead and another restarted, no change to several files landed, and `cluster replace` failed.

**Cause.** A restarted seat cannot tell its own disk from an older copy. If that is old, and the dead seat had the other copy of a pack or a vote, the two that are left
would answer without it. So the wait is needed.

**Fix.** The vote's error and the manual name the way out, `cluster replace --force`, which [no longer needs a serving node](forced-replace-reaches-the-last-seat.md).

**Test.** `checks/bugs/tests/backups/replace-works-after-a-restart.py`.

The finder's script asked for both to succeed at once, which is not safe. It now asks that both are refused retryably, that the way out is named and works, and that a
change then lands.

**Cost.** Changes to several files and backups still wait for the new machine.
