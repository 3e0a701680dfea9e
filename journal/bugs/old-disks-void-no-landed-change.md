# Seats on snapshots voided changes that their copies had published

Area: Backups

**Found by** testers of the operator's tools. A seat started on a snapshot before the other regions. Every pack came back, and up to half of the landed changes were then in conflicts, with no alarm. One disk was enough in a cluster that had grown from one node.

**Cause.** A witness took its earlier streams for whole once its store was `ready`. That asks only the other seats. So it voided an attempt whose `Publish` a copy had yet to send.

**Fix.** It signs no `Refuse` or `Void` until it has all that every copy had. A look fails while a group's disks may be old, so no rival is published either. See [Disks that may lack the past](../disks-that-may-lack-the-past.md).

**Test.** In `checks/bugs/tests/backups`: `grown-cluster-on-one-old-disk-voids-no-landed-change.py`, `lone-seat-on-a-snapshot-voids-no-change-that-its-copies-have.py` and `seats-on-snapshots-void-no-change-that-a-copy-has.py`. Also `crates/sim/src/comebacks.rs`.

**Cost.** After the machines of all seats have restarted, whole changes wait for one copy. An attempt that the restart left pending waits for every copy, and so do its rivals.
