# An undone removal stays undone when its keep is redone

Area: Undo

**Found by** the account of lines. The redo of a keep removed lines for a change that had been undone.

**Cause.** The copy of a held change's copy names only the one in the middle, and undos list only the first original. The undo followed one link.

**Fix.** It follows the links to their end, which also serves stored histories.

**Test.** `checks/bugs/tests/undo/undone-removal-stays-undone-when-its-keep-is-redone.py`.

**Cost.** An undo reads the operations along such a chain.
