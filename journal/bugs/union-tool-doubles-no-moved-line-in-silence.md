# Union tool doubles no moved line in silence

Area: Decisions

**Found by** a tester of lines. A union tool doubled a line that the rival had moved.

**Cause.** A tool sees no moves, and its answer was not checked for them.

**Fix.** An answer that doubles a moved line is refused.

**Wrong guess.** To find the move in the tool's three files. Its base has only the held edit's stretches taken back, so the line is there twice already. The first fix also refused a merge in which the other side had written an equal line, as a tester found (`tool-may-keep-a-new-line-that-reads-like-a-moved-one.py`).

**Test.** `checks/bugs/tests/decisions/union-tool-doubles-no-moved-line-in-silence.py`.

**Cost.** Such a conflict needs a keep or a merge by hand.
