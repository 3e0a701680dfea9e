# Undo by author leaves no half of a change

Area: Undo

**Found by** a tester of lines. `undo --author` takes back only part of a multi-file change if someone has since rewritten one of its lines. This is still open.

**Cause.** It has not been confirmed.

**Fix.** None was tried.

**Test.** `checks/bugs/tests/undo/undo-by-author-leaves-no-half-of-a-change.py`.
