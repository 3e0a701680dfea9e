# A rejection outlasts its reviewer's key

Area: Branches and review

**Found by** a tester of the gate. A rejected branch became ready once the reviewer's key had expired.

**Cause.** Every review and test was required to have a key in force.

**Fix.** Only approvals and passes are. In the gate, a rejection of a later state also blocks a merge that leaves the later work out. A test had asserted that a rejection ends with its key. That was the bug, so it now asserts the opposite.

**Test.** `checks/bugs/tests/branches/rejection-outlasts-its-reviewers-key.py`, and `only_the_last_word_of_someone_who_wrote_none_of_it_counts`.

**Cost.** Revoking a key does not lift its rejections. A change of the branch does.
