# Merged file drops no contender that came since

Area: Decisions

**Found by** a tester of lines. A conflict was read through Python and decided with `ogv decide --file`. That dropped a newer contender, or brought back a line that had been deleted since.

**Cause.** The command line had no record of what was shown, and took the conflict as it stood.

**Fix.** It refuses a merged file for a conflict that it has neither shown nor named, as it did on branches.

**Test.** `checks/bugs/tests/decisions/merged-file-drops-no-contender-that-came-since.py`, `checks/bugs/tests/decisions/merged-file-brings-back-no-line-deleted-since.py`.

**Cost.** A script that reads a conflict elsewhere must give `--at`, or run `ogv conflicts` first.
