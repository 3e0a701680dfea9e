# Union tool doubles no moved line in silence

Area: Decisions

**Found by** a tester of lines. A union tool doubled a line that the rival had moved.

**Cause.** A tool sees no moves, and its answer was not checked for them.

**Fix.** An answer that doubles a moved line is refused.

**Wrong guess.** To find the move in the tool's three files. Its base has only the held edit's stretches taken back, so the line is there twice already.

**Test.** `checks/bugs/tests/decisions/union-tool-doubles-no-moved-line-in-silence.py`.

**Cost.** Such a conflict needs a keep or a merge by hand.
