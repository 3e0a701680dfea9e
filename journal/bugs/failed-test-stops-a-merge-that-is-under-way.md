# A failed test stops a merge that is under way

Area: Branches and review

**Found by** a tester of the gate. A failure was recorded, and the branch read as blocked. Then its merge landed.

**Cause.** The [fix for a close and a rejection](branch-that-was-closed-is-not-merged.md) left failed tests out.

**Fix.** `Act::objection` says which acts speak against a state. The node waits for merges after each, and the client fails if one has landed.

**Test.** `checks/bugs/tests/branches/failed-test-stops-a-merge-that-is-under-way.py`.

**Cost.** A failure takes two more looks.
