# Seats on mount points voided changes, and called old answers complete

Area: Backups

**Found by** a tester of the operator's tools. Two seats started before their volumes, beside a third that had crashed earlier. They voided attempts whose `Publish` was on the volumes. An acknowledged file was `not_found`, a backup lacked it, and a revoked key landed work.

**Cause.** An unmarked disk held back only new packs. About old ones it was a `ready` witness like any other.

**Fix.** Such a seat counts as `recovering` until it has its share of the past again. While most seats lack theirs, the group takes no writes, its answers are incomplete, and no token is called foreign. See [Disks that may lack the past](../disks-that-may-lack-the-past.md).

**Test.** `checks/bugs/tests/backups/seats-on-mount-points-void-no-change-that-has-landed.py` and `seats-on-mount-points-call-no-answer-complete.py`; `crates/store/tests/store/founding.rs`.

**Cost.** A group that has lost most of its disks at once waits for the marks, and so does one with two unmarked disks after a loss of power.
