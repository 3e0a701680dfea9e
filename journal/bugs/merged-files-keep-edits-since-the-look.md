# Merged files keep the edits that landed since the look

Area: Decisions

**Found by** a reader of the code. `decide --files` reverted edits that had landed 30 lines away.

**Cause.** The check for a stale merge ran only for `--file`.

**Fix.** It runs for each file of either.

**Test.** `checks/bugs/tests/decisions/files-keep-edits-since-the-look.py`.

**Cost.** A read of the earlier version of each file that is changed outside its conflict. Not measured.
