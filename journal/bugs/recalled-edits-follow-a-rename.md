# Recalled edits follow a rename

Area: Working copies

Found by a tester of working copies and Git. If the file had been renamed, the land after `sync --merge` left the held attempt open, and keeping that
doubled a line.

**Cause.** Recalled edits were known by their files' old paths.

**Fix.** Those paths follow each move of a sync.

**Cost.** None that is known; not measured.

**Test.** [`merged-land-settles-after-a-rename.sh`](../../checks/bugs/tests/copies/merged-land-settles-after-a-rename.sh).
