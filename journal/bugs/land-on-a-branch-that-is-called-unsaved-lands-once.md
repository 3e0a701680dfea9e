# A land on a branch that was called unsaved applied twice

Area: Working copies

**Found by** a tester of the operator's tools. A kept land got "land it again", and the first was saved when its node came back.

**Cause.** The refusal of late work was final although a silent seat held the same operation, so the copy forgot its land.

**Fix.** As in [refused-work-never-turns-up-later](refused-work-never-turns-up-later.md).

**Test.** `checks/bugs/tests/copies/land-on-a-branch-that-is-called-unsaved-lands-once.py`

**Cost.** See there.
