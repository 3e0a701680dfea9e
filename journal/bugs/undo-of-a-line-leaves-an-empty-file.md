# Undoing a line does not delete its file

Area: Undo

Found by a tester of the fixes to undo. A file's creation had been undone, and the file had stayed. Much later, undoing its only line deleted it.

**Cause.** With the [ledger](../ledger-of-votes.md), a file went whenever its last line was undone and its creation stood undone.

**Fix.** That rule is gone. A file goes only with an undo of its creation.

**Test.** `checks/bugs/tests/undo/undo-of-a-line-leaves-an-empty-file.py`.

**On the way.** The rule was meant to make two undos equal to one of both, and took too much.

**Cost.** None.
