# A change that is held again can be merged

Area: Decisions

**Found by** a tester of clients. A change that moved a file was kept, and that was undone. `--all` and `--file` were then refused, as the contenders gave "different names".

**Cause.** The copy spends the name that the decision has spent, so the decision is its rival, though the undo has taken that back. A held move or delete of one file also came back as a plain
edit, whose conflict does not show who has the path.

**Fix.** A name is no rival while the file has the name that the same undo gave it. A claimed name is held again as a claim, even alone.

**Test.** `checks/bugs/tests/undo/change-that-is-held-again-can-be-merged.py`.

**Cost.** Two more operations for an undo that holds a single name again.
