# A draft at a branch's tag changes no line of main

Area: Branches and review

**Found by** a tester of branches. A splice whose `at` was the token of a release line's tag replaced another line, on main.

**Cause.** A read heeded the branch in such a token, and a change's `at` dropped it.

**Fix.** A change, a decision or a test's result with such a token is refused, unless the draft is for that branch.

**Test.** `checks/bugs/tests/branches/draft-at-a-branchs-tag-changes-no-other-line-of-main.py`.

**Cost.** None.
