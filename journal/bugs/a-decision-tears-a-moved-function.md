# A decision tears a moved function

Area: Decisions

**Found by** a tester of decisions. A swaps two functions, B deletes one, and `--all` left the other with no end. A keep also lost a `}` that had been moved alone.

**Cause.** A diff takes the swap for two renames, so the ends change owners while every text adds up. And only lines with a letter or a digit were counted.

**Fix.** A decision is refused if it parts a line from the repeated lines that go with it, or leaves an odd brace where all sides pair up. A `}` that moved alone is counted.

**Test.** `decisions/keeping-all-cuts-the-end-off-no-function-that-was-swapped.py`, `keep-loses-no-closing-brace-that-was-moved.py`, and the random stories of functions with moves.

**Cost.** Such a decision reads the whole file's lines once more, with no call. A keep of just one end of an `if` that its rival has added is refused too.
