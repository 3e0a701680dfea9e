# Rivals that are held again have their own ids

Area: Undo

Found by a tester, on the way to other bugs, and again by a tester of decisions. An undo held two rivals again in one operation, so keeping that id
for the second kept the first.

**Cause.** All copies went into the undo's own operation.

**Fix.** The copies of different operations in one file get [an operation each](undone-drop-keeps-a-chain.md).

**Test.** `checks/bugs/tests/undo/rivals-held-again-have-their-own-ids.py`.

**On the way.** Nothing failed. Copies that version 0.2 made still share an id.

**Cost.** One operation for each rival, and one more round trip. The time was not measured.
