# The queue merges a branch behind a large edit

Area: Whole changes

**Found by** a tester of the gate. Each round ended with "parents that are not here".

**Cause.** The stages of a batch's branches were joined side by side, so a part went out before the part of an earlier branch that it built on.

**Fix.** A part goes in a stage after all its parents.

**Test.** `checks/bugs/tests/branches/queue-merges-a-branch-behind-a-large-edit.py`.

**Cost.** A batch in which branches build on one another takes more round trips.
