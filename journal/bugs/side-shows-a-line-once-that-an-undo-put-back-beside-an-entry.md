# A side shows a line once that an undo put back beside an entry

Area: Undo

**Found by** a review of the design. A side in a list showed lines twice, after four plain steps.

**Cause.** A side's base is made by taking back a removal, and all that spends its gaps. An undo that puts the lines back above an entry spends the entry's gap. So it stayed, and the base had both the lines and their copies.

**Fix.** Any later hunk that returned one of those lines is taken back too. Only reads change, and no digest.

**Wrong guess.** "Later" first went by arrival, and sides then differed between replicas. It goes by turn.

**Test.** `checks/bugs/tests/undo/side-shows-a-line-once-that-an-undo-put-back-beside-an-entry.py`, and `reopened-conflict-in-a-list-shows-each-line-once.py`.

**Cost.** One more pass over a list's runs for each side. That was not timed.
