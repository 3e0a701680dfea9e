# A list needs no final newline

Area: Decisions

**Found by** a tester of clients under faults. An entry in such a list held up its whole change.

**Cause.** The append also ends the last line, so it cannot be loose, and only loose entries were kept for making again.

**Fix.** Every entry in a list is.

**Test.** `checks/bugs/tests/decisions/list-needs-no-final-newline.py`.

**Cost.** No calls or format. Latency was not measured.
