# An upgrade or a step back changed which disks last

Area: Backups

**Found by** a tester of upgrades, before 0.7 was released. Disks that 0.6 had replaced with no mark took no writes after the upgrade. After a step back, 0.6 took mount points for lasting disks, and lost 8 of 8 files. And a tally outlived a run of 0.6, and vouched for an old disk.

**Cause.** `began-empty` had become an empty file, which 0.6 reads as damaged, and its list of groups was ignored. 0.6 also knows nothing of `last-start`.

**Fix.** The file has the bytes of 0.6 again. Its list is obeyed, and never added to. Outside the data, a start of 0.6 touches only `volume.toml`, and only if that differs from what it would write.
So the note is now always there, in a spelling that 0.6 obeys and then replaces. A start that finds any other drops the tally. So does one that cannot write the folder.

**Test.** `checks/bugs/tests/backups/disks-replaced-under-0.6-take-writes-after-the-upgrade.py` and `tally-from-before-a-step-back-vouches-for-no-old-disk.py`, which take the real 0.6 as `EARLIER`. `crates/store/tests/store/founding.rs` pins the bytes.

**Cost.** A seat with a read-only folder never resumes.
