# A branch's tag is taken for a repeat of main's

Area: Branches and review

**Found by** a tester who checked clients' records. After an unconfirmed tag of main, the same name with `--branch` succeeded, but named main's tree.

**Cause.** The request's name lacked the branch, in the command and in the library. Python had it.

**Fix.** Both name the branch.

**Test.** `checks/bugs/tests/branches/tag-of-a-branch-is-no-repeat-of-mains.py`.

**Cost.** None.
