# A held result names the conflict that an undo opened

Area: Undo

Found by a tester of the last fixes. A change that was dropped and then held again was reported as held, with no conflict.

**Cause.** The result found the undo's copy, but listed only the conflicts of the change's own edits. The simulator's check had been loosened to let that pass.

**Fix.** It lists the copy's conflict too. The simulator again allows a held result with no conflict only if it says that the change was dropped.

**Test.** `checks/bugs/tests/undo/held-result-names-a-reopened-conflict.py`.

**Cost.** One more read for such a result.
