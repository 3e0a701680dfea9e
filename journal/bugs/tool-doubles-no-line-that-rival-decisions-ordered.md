# A tool doubles no line that rival decisions put in different places

Area: Decisions

**Found by** the check of the promises, after a `regional` cut. Bots with `git merge-file --union` doubled lines.

**Cause.** [A lost decision's lines are put in the tool's base](tool-is-shown-the-lines-that-both-decisions-kept.md), but in that decision's order. Where the winner had another order, the tool saw a move
beside a new line, and kept both copies. Where the winner had put a line outside the stretch, the base had it twice. A held side can even have a line twice, if its base has the winner's copy.

**Fix.** `$BASE` and `$THEIRS` have each line that the tool has already once, and where the tool has it. A new line stays below the line that it followed.

**Test.** [`tool-doubles-no-line-that-rival-decisions-ordered.py`](../../checks/bugs/tests/decisions/tool-doubles-no-line-that-rival-decisions-ordered.py).
Three authors with partial views edited and ran that tool, with `--diff3`, in 3,000 random histories. A line was doubled in 103 before, and in 4 after. None lost a line.

**On the way.** The order was first mended only for decisions and the edits on them. A plain edit's base can have a decision's order too.

In those four a held side itself moves lines, or several held sides have a line that the tree or the tool's own result has removed or moved. A union doubles such lines in Git too.
Without `--diff3`, Git also joins clashes that are close together, and repeats the unchanged lines between them.

**Cost.** The client hashes each line of the contested stretches a few more times. Not measured.
