# A rule that is called saved binds its own side

Area: Branches and review

**Found by** a tester of the fixes to the gate. With a region down, `protect` of one path of a wider rule never sent the new rule.

**Cause.** The wait for every region also held the copy of the old rule that its other paths get first.

**Fix.** A node does not wait for a rule that only repeats a part of one in force.

**Test.** `checks/bugs/tests/branches/rule-that-is-called-saved-binds-its-own-side.py`.

**Cost.** None.
