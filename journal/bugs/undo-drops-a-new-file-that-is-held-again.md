# An undo drops a new file that is held again

Area: Undo

**Found by** a tester of clients. B's new file was dropped, and held again by an undo. Undoing B's change said that nothing was left.

**Cause.** The copy is another file. The undo read it, to follow it to a decision, but did not count its creation among the targets.

**Fix.** In that file it does, if the copy names a target as its original.

**Test.** `checks/bugs/tests/undo/undo-drops-a-new-file-that-is-held-again.py`.

**Cost.** None that was measured.
