# A branch that two start is no namesake

Area: Branches and review

**Found by** a tester of branches. After two starts at once, a program that had read between them was told that its branch had ended.

**Cause.** It asked only whether the program had seen the start that is laid first, which may be the later one.

**Fix.** It is enough to have seen any of the starts.

**Test.** `checks/bugs/tests/branches/branch-that-two-start-is-no-namesake.py`.

**Cost.** None.
