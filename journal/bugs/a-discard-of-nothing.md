# A discard of nothing changes no later sync

Area: Working copies

Found by a tester of working copies and Git. After `sync --discard` of an unchanged file, a later land dropped a deletion, and conflict markers could
land.

**Cause.** A discard with no steps left its flag set in the index, so the next sync's steps were booked as discards, and their files kept their old
cut.

**Fix.** The flag is stored only with steps, and a sync clears it, which also mends a copy that has it set.

**Cost.** None that is known; not measured.

**Test.** [`idle-discard-keeps-later-edits.sh`](../../checks/bugs/tests/copies/idle-discard-keeps-later-edits.sh),
[`idle-discard-keeps-markers-out.sh`](../../checks/bugs/tests/copies/idle-discard-keeps-markers-out.sh).
