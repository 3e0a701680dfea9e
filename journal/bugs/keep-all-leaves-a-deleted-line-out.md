# Keep-all leaves out a line that its author deleted

Area: Decisions

**Found by** a tester of clients under faults. Two held edits were built on one block, and one deleted a line of it. Keep-all and `.ogvrules` put that line in.

**Cause.** Each end of a forked chain was combined as a version by itself, and the other still had the line.

**Fix.** Forks are joined first, by the identity of their lines. A line that any of them had and lacks is gone, and the rest are sorted by what stands above each.

**What went wrong.** The first join wove the versions together two at a time. One of 1,679 random chains came out in the wrong order.

**Test.** `checks/bugs/tests/decisions/keep-all-leaves-a-deleted-line-out.py` and `checks/bugs/tests/decisions/list-rule-leaves-a-deleted-entry-out.py`, and
`a_held_block_that_its_author_went_on_changing_is_taken_as_they_last_had_it`.

**Cost.** No calls or format. Latency was not measured.
