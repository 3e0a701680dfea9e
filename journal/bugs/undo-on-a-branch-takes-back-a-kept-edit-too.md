# An undo of work on a branch knows what was decided there

Area: Branches and review

**Found by** a tester of branches. An undo left the half of a change that a decision had kept, a redo lost an edit that no longer fitted, and the undo of merged work restored lines that main had replaced. An undone decision left its edit in no tree and no conflict.

**Cause.** What was given up on a branch stayed so. An undo therefore reversed a work's lines as its author had written them, whatever had become of those since.

**Fix.** An undo *revokes* an edit that has given others up, and those come back as they were. It also gives up what decisions have kept of its own edits. The undo of merged work lays the branch as it was merged, with the work and without, and takes the difference out of main.

Signing the old edits again was the first idea. They would have had the undoer's name, a later place in the order, and for a new file another id.

**Test.** `checks/bugs/tests/branches/undo-on-a-branch-takes-back-a-kept-edit-too.py`, `checks/bugs/tests/branches/redo-on-a-branch-brings-back-the-whole-change.py`, `checks/bugs/tests/branches/undo-by-author-on-a-branch-takes-back-their-undos.py`, `checks/bugs/tests/branches/undo-of-a-merged-move-takes-its-whole-directory-back.py`, `checks/bugs/tests/branches/undo-of-kept-merged-work-returns-its-rival.py`, `checks/bugs/tests/branches/undo-of-merged-work-restores-nothing-that-main-deleted.py`, `checks/bugs/tests/branches/undone-decision-on-a-branch-opens-its-conflict-again.py`.

**Cost.** A revoke is an edit of the name with no change, which no earlier release put in a work. A client of 0.4.0 would take it for a plain drop. Views are rebuilt.
