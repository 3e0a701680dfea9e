# An undo by author follows a new file that was held again and moved

Area: Undo

Found by the account of lines. B's held new file was dropped, held again by an undo, kept and moved. Undoing B left it, in silence.

**Cause.** The copy is another file, and was looked for only at the old path.

**Fix.** The undo that made the copy is found by its list of targets. The copy's fate then leads to the decision that took it.

**Test.** `checks/bugs/tests/undo/author-undo-follows-a-moved-file.py`.

**On the way.** Nothing failed. Copies that version 0.2 made are still found only by their path.

**Cost.** For each dropped new file among the targets, one fetch of operations. The time was not measured.
