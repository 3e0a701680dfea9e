# An entry lands below a last line that two regions have ended

Area: Decisions

**Found by** the account of lines, with its new question whether a line is between its neighbours.

**Cause.** Two regions each end a list's last line, and one of those edits loses. A late entry hangs before the loser's copy of that line.
As a rule the loser is the later one, whose lines stand above the winner's. With equal stamps, the two are ordered by their ids, and the winner by another rule. This was read from the rules, and fits the test, which needs equal stamps.

**Fix.** The order of lines is a rule of reduction, so changing it needs a new level. The client instead names the winner's gap. That fix is [that of a restored section](late-entry-stays-below-lines-that-were-removed-and-restored.md), with the same limits and cost.

**Test.** `checks/bugs/tests/decisions/entry-stays-above-a-last-line-that-two-have-ended.py`. Three scenes with unequal stamps did not show it.
