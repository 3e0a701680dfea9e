# A backup that lacks only the last edit before the clone lands

Area: Working copies

**Found by** a tester of connectors, as a cost of [an earlier fix](a-version-that-the-copy-never-had.md). Release 0.6 refused it. That fix also let any old version pass that had the same letters, so `<=` could go back to `<`.

**Cause.** Such a backup has the bytes and the time of a revert by hand, and the guard guessed that it was one.

**Fix.** It does not guess. The last version counts like any other, and a formatter's work may differ only in white space, commas and quotes.

**Test.** The two older tests of versions from before the clone are again as in 0.6. `checks/bugs/tests/copies/version-that-the-copy-never-had-lands.py` now has a revert by hand refused until it is named.

**Cost.** To revert the last edit before the clone by hand, one must name the file, as in 0.6.
