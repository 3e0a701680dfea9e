# A replaced node drops the old machine's monitor

Area: Backups

**Found by** a tester of the fixes to the cluster. After `cluster replace`, the new node tried to listen on the old machine's management address, and did not start.

**Cause.** `replace` kept every monitor whose host was written otherwise than the node's own.

**Fix.** On another host it keeps only a wildcard or the standard loopback.

**Test.** `checks/bugs/tests/backups/replaced-node-drops-the-old-machines-monitor.py`.

**Cost.** Any other monitor address must be given again with `--monitor`.
