# A late disk spoils no token

Area: Backups

**Found by** a tester of the operator's tools. A disk turned up after `accept-loss`. Clients that asked for `latest` in the next second got a token that was then refused
for good.

**Cause.** The disk had a pack that rests on a void one. Only a view finds that out, and `latest` gave its token even when the view had not reached it.

**Fix.** In a cluster that has accepted a loss, `latest` gives only a token that the view has reached.

**Test.** `checks/bugs/tests/backups/late-disk-spoils-no-token.py`.

**Cost.** There, a node that is over a second behind refuses `latest`, retryably.
