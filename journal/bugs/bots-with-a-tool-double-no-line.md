# Bots with a tool double no line

Area: Decisions

Found by a tester who checked records of clients under faults. Several `ogv resolve` bots with a `run:` rule doubled 15 of 1,141 lines.

**Cause.** A bot's losing decision, or an edit that was built on it, went to the tool as a change that adds a line which the winner had placed. A tool
goes by text.

**Fix.** A line that is in the tree, that a winning decision has placed, or that an earlier turn has offered is put in the tool's base too.

**Test.** `checks/bugs/tests/decisions/bots-with-a-tool-double-no-line.py`.

**On the way.** At first such lines were left out of the held side, which [lost them](tool-is-shown-the-lines-that-both-decisions-kept.md) with other tools.

**Cost.** None: it is the client's planning.
