# A sync says that it took held work out

Area: Working copies

Found by a tester of other testers' suspicions and the manual's caveats. If one read timed out, a sync replaced held work and reported nothing held.

**Cause.** The read's error was dropped, since at an older cut it could fail for a file that did not exist yet.

**Fix.** It is read at the newest cut, and its error ends the sync before any file is touched.

**On the way.** The script needed some sync to get through the freeze, and with the fix none did. It now runs each failed sync again, and requires all
of them to name the file.

**Cost.** Such a sync now exits with 75.

**Test.** [`sync-says-that-work-is-held.sh`](../../checks/bugs/tests/copies/sync-says-that-work-is-held.sh).
