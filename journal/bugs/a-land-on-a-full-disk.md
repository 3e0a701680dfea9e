# A land on a full disk

Area: Working copies

Found by a tester of working copies and Git. A land exited with 1 when the index could not be written, although it had landed.

**Cause.** The disk's error was returned as it was.

**Fix.** Any such failure after the save says that the land is saved, and exits with 75. The next command finishes it.

**Cost.** None that is known; not measured.

**Test.** [`land-on-a-full-disk-says-landed.sh`](../../checks/bugs/tests/copies/land-on-a-full-disk-says-landed.sh).
