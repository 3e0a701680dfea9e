# Accepting a loss spares packs that have turned up

Area: Backups

**Found by** a tester of clusters. `accept-loss --yes` gave up packs that a node had, right after advising to start that node.

**Cause.** Nodes remember an alarm for 6 s, and the command trusted it.

**Fix.** Before the vote, the node fetches the first pack of each new loss from every holder. If one gives it, or does not answer, nothing is given up.

**Test.** `checks/bugs/tests/backups/accept-loss-spares-found-packs.py`.

**Cost.** One call to each holder for each loss.
