# Keeping all of rival decisions removes nothing

Area: Decisions

Found by the independent check of the promises. After two decisions on one held change, `--all` on their conflict removed lines that only the losing
decision had chosen against.

**Cause.** What a lost decision removed must not count, and the planner knew that. But it told a lost decision from a later attempt at a change, which
also settles edits, by whether a claim lists it. A decision on a held change has a claim too.

**Fix.** `is_decision` asks whether an edit settles anything but its own author's earlier attempts in the same conflict. Every place that asked for
the claim asks that.

**Test.** `checks/bugs/tests/decisions/keeping-all-of-rival-decisions-removes-nothing.py`.

**On the way.** The record of the first case was lost. Random stories with late decisions, cut down step by step, showed it again in six steps. The test first expected the old line
that the lost decision puts back to stay out. Its side shows that line, so keeping all keeps it, as it does in one file.

**Cost.** None: it is the client's planning.
