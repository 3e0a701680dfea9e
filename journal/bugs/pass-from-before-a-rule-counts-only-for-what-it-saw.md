# A pass from before a rule counts only for what it saw

Area: Branches and review

**Found by** reading [the fix for passes](pass-counts-only-for-the-protected-files-that-it-saw.md).

**Cause.** That fix refuses to record such a pass, which it cannot do before there is a rule.

**Fix.** A pass also ends when main changes in a directory that the branch moves into the rule's paths, directly or by several moves. The gate and `ogv branch` share that list.

**Test.** `checks/bugs/tests/branches/pass-from-before-a-rule-counts-only-for-what-it-saw.py`.

**Cost.** One more query for such a branch.
