# A second keep against one rival spares the first kept line

Area: Decisions

**Found by** a review of the design. Two insertions were held against one removal. `--all` on the first and `--keep` on the second removed the first one's line.

**Cause.** `overlay` gave the kept side every clash, even one in which both sides only add lines.

**Fix.** Where a clash has no old line, the tree's lines stay, above the kept side's.

**Test.** `checks/bugs/tests/decisions/second-keep-against-one-rival-spares-the-first-kept-line.py`.

**Cost.** None.
