# A reviewer with a new key lifts their rejection

Area: Branches and review

**Found by** a tester of the fixes to the gate. A reviewer's new key approved, and the old key's rejection stood.

**Cause.** Rejections had come to outlast their keys, and last words went by key.

**Fix.** A review also replaces the rejection of an ended key that has the same name and sponsors.

**Test.** `checks/bugs/tests/branches/reviewer-with-a-new-key-lifts-their-rejection.py`.

**Cost.** None.
