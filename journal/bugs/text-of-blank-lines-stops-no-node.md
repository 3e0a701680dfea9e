# A text of blank lines stops no node

Area: Crashes and limits

Found by a tester of limits. A new file of 60 MiB of newlines aborted a node of 2 GiB.

**Cause.** A track took 8 bytes for each line. Its text was joined into one part, which a trial then copied whole.

**Fix.** A line takes 4 bytes, and a part of 16 MiB is joined with no other. Admission weighs a file by its lines too, and refuses one that outweighs the smallest node's budget.

**Test.** [`text-of-blank-lines-stops-no-node.py`](../../checks/bugs/tests/limits/text-of-blank-lines-stops-no-node.py).

**Cost.** That file is refused if some node's limit is under about 1.2 GiB.
