# Keep in a list brings back no undone entry

Area: Decisions

**Found by** a tester of the fixes to decisions. An undone entry showed in the side of a stale edit beside it, and keeping that side restored it.

**Cause.** A side's base lacks every hunk that spent the edit's gaps. The entry's removal was one, so both the base and the side had the entry.

**Fix.** A side leaves out entries whose remover did nothing else, unless the edit touches them or they stand again.

**Test.** `checks/bugs/tests/decisions/keep-in-a-list-brings-back-no-undone-entry.py`.

**Cost.** A read of such a side passes over the list's runs once for each removal. No digest changes.
