# Undoing a held change says that a held line which it removed stays out

Area: Undo

Found by the account of lines. A held change removed a line of another held edit. A merge by hand settled both, and the change was undone. The line
was nowhere, and the result did not say so.

**Cause.** The merge changed no line in that file, so the trace had neither edit.

**Fix.** The undo finds such edits by their fates, and lists the line under `left`.

**Test.** `checks/bugs/tests/decisions/line-under-a-held-change-returns.py`.

**On the way.** Nothing failed. The line is not held again, since the merge dropped its edit too. Undoing the merge does.

**Cost.** As for [a late decision](undone-late-decision-gives-back-its-drop.md).
