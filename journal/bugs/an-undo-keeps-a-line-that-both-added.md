# An undo keeps a line that two authors added

Area: Decisions

**Found by** a tester of undo. After a merge, undoing one author removed an import that both had added.

**Cause.** The merge compared lines by text, so an equal change by both counted once. Only one author's line was left.

**Fix.** [Equal changes stay open](a-merge-leaves-equal-changes-open.md).

**Test.** `checks/bugs/tests/decisions/undo-keeps-a-line-that-both-added.py`.

**Cost.** No calls or format. Latency was not measured.
