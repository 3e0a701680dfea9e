# An undo spares a line that a later decision kept

Area: Undo

**Found by** the check of promises. A merge by hand took a held edit's line, and `--all` then kept that edit. Undoing the merge removed the line.

**Cause.** The second decision found the line there and wrote nothing beside it, so the undo did not trace it.

**Fix.** An undo [traces the latest edits](undo-sees-the-latest-edits.md).

**Test.** `checks/bugs/tests/undo/undo-spares-a-line-that-a-later-decision-kept.py`.

**Cost.** See that page.
