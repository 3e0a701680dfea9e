# Undoing an edit drops the copy that an earlier undo holds

Area: Undo

Found by a tester, on the way to other bugs. B's edit was dropped and held again. Undoing B left the copy held.

**Cause.** The copy belongs to the undo, and nothing tied it to B's edit.

**Fix.** A copy names its original among the edits that it comes after, which changes no depth. In format 1 it is known by the lines that it copies.

**Test.** `checks/bugs/tests/undo/undo-drops-the-copy-that-was-held-again.py`.

**On the way.** At first an undo's own copy counted as an original, and the account of lines lost the line of a later copy. The copy of a change to several files is still left, since dropping it in one file would split it.

**Cost.** Where a target is settled and the file has conflicts, one fetch of operations. The time was not measured.
