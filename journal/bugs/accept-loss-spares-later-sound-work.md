# Accepting a loss spares later sound work

Area: Backups

**Found by** a tester of clusters. One lost pack took ten later, unrelated changes of another region with it, unlisted.

**Cause.** A pack rests on all that its node has seen, so all later packs became void, although their operations needed nothing that was lost.

**Fix.** After the vote the command reads the void packs, which stay on their disks, and saves again each operation whose parents exist. It lists the others. It can be
run again, also after a backup has brought lost parents back. No bundle is written first, as was proposed: the stores already are a durable copy.

**Test.** `checks/bugs/tests/backups/accept-loss-spares-later-sound-work.py`.

**Cost.** Two new calls, `Stranded` and `StrandedPacks`. One look-up for each stranded operation and each parent outside them. A node whose own stream is void must still
be restarted.
