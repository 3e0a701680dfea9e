# An approval does not follow a move into a protected path

Area: Branches and review

**Found by** a tester of faults. A file that was approved in `samples` was merged into the protected `deploy/samples`.

**Cause.** The rule against moves into protected paths left out new files that follow a note of main's.

**Fix.** It has those too. The author puts the file there anew, which changes the state. Comparing the stamps of the approval and the note was not chosen, as a queue signs a note long before anyone can see it.

**Test.** `checks/bugs/tests/branches/approval-does-not-follow-a-move-into-a-protected-path.py`.

**Cost.** Such a branch takes two more lands, and a new approval.
