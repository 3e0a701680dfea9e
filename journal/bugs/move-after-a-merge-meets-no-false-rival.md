# A move after a merge met a false rival

Area: Branches and review

**Found by** a tester of the gate. A lone author's second move was held, in a copy that had not synced.

**Cause.** His first move passed the note by its id on main. The copy's version is laid at a cut before the merge, where the note has the branch's id, so the file followed it.

**Fix.** A copy's land passes both ids. The rules of laying stay as they are.

**Test.** `branches/move-after-a-merge-meets-no-false-rival.py`.

**Cost.** One more call for a land on a branch that passes a note.
