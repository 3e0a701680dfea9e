# The undo of an append moves a line that a decision put back

Area: Undo

**Found by** the account of lines, with `OGV_SEED=160022 OGV_CASES=400`: "an undo swapped two lines".

**Cause.** To append to a file with no final newline is to write its last line again. The undo gave that line its old ending, and with it its old place, though a decision had since put it back elsewhere.

**Fix.** Such a line stays where the decision put it. The first try asked that the gone line lack its newline, and did not mend the seed. So it holds for any line that the undone edit only wrote again.

**Still open.** The same seed [fails for crossed lists](raced-redo-passes-no-entry.md).

**Test.** `checks/bugs/tests/undo/undo-of-an-append-moves-no-line-that-a-decision-put-back.py`.

**Cost.** None was measured.
