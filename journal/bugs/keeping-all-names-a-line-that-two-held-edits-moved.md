# Keeping all doubles a moved line in silence

Area: Decisions

**Found by** the account of lines with moves, with seeds 7101 and 7103. Two held edits had moved one line, and `--all` put in both copies without a word.

**Cause.** A double was named only if exactly one copy stood in the file already.

**Fix.** It is also named if the decision itself puts in copies by two writers. Since 0.6 the decision is refused, by [the count of lines](../counting-a-decisions-lines.md).

**Test.** `checks/bugs/tests/decisions/keeping-all-names-a-line-that-two-held-edits-moved.py`.

**Cost.** None was measured.
