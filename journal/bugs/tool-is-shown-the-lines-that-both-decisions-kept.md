# A tool is shown the lines that both decisions kept

Area: Decisions

Found by a tester of the fixes to decisions. For a decision that had lost, a tool was given a `$THEIRS` without the lines that the winner had kept
too, and a tool that prefers theirs removed them.

**Cause.** [The fix for doubling bots](bots-with-a-tool-double-no-line.md) took those lines out of the held side, so it offered a file that nobody had
written.

**Fix.** They stay in the held side, and are added to the base, so a tool takes them for no change.

**Test.** `checks/bugs/tests/decisions/tool-is-shown-the-lines-that-both-decisions-kept.py`.

**On the way.** That fix was tried only with a tool that keeps both sides.

**Cost.** None.
