# A merge does not double lines that a decision has placed

Area: Decisions

**Found by** a tester of these fixes. A merge by words put an earlier change's lines in twice.

**Cause.** The side of an edit that is built on a settled one was laid against the file from before that, although a decision had since placed its lines. Giving [each
identity once](a-merge-by-words-keeps-equal-lines.md) turned the repeats into new lines, so this was a regression.

**Fix.** The hunks of settled edits are in a side's base. A merge by text is refused where both sides have a line that the base lacks.

**Test.** `checks/bugs/tests/decisions/merge-does-not-double-placed-lines.py`.

**Cost.** No calls or format. Latency was not measured.
