# Two large changes are held again as two

Area: Undo

Found by the account of lines. An undo dropped two changes that had been sent in parts. Undoing that held them again as one.

**Cause.** A part does not name its change, so parts were grouped by the decision that dropped them.

**Fix.** The undo looks up the claim that lists each part.

**Test.** `checks/bugs/tests/undo/two-large-changes-are-held-again-as-two.py`.

**On the way.** Nothing failed.

**Cost.** Up to three calls for each large change whose parts the undo reads. The time was not measured.
