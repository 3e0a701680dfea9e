# Undoing a late decision that was kept says what stays

Area: Undo

Found by the account of lines. A merge by hand came late and was held. Keeping it changed no line. Undoing the merge left what it had dropped out, and
said nothing of the file.

**Cause.** The trace has a settled edit only if the decision that settled it has hunks.

**Fix.** The undo finds such edits by their fates, and lists under `left` that the choice was decided again.

**Test.** `checks/bugs/tests/decisions/undone-late-decision-gives-back-its-drop.py`.

**On the way.** Nothing failed. The dropped edit is not held again, since it is the second decision that dropped it. Undoing that one does.

**Cost.** For each settled target, one fetch of operations. The time was not measured.
