# Each merged file of a working copy is checked

Area: Decisions

**Found by** a reader of the code. `decide --files .` in an unsynced copy reverted a fix in the second file.

**Cause.** The check for a stale merge compared every file with the first.

**Fix.** Each is checked against the cut at which the copy last synced it. That replaces the rule that a copy's file could differ only within the conflict.

**Test.** `checks/bugs/tests/decisions/files-of-a-copy-are-all-checked.py`.

**Cost.** Such a `decide` opens the working copy, and so takes its lock. Not measured.
