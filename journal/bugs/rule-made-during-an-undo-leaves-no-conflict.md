# A rule that is made during an undo leaves a conflict

Area: Undo

**Found by** reading [the fix for refused undos](refused-undo-opens-no-conflict.md). This is still open.

**Cause.** The undo looks at the rules once, and then saves in steps. The first holds Bob's change again, and the new rule refuses the last.

**Fix.** None was tried.

**Test.** `checks/bugs/tests/undo/rule-made-during-an-undo-leaves-no-conflict.py`.

**Cost.** None.
