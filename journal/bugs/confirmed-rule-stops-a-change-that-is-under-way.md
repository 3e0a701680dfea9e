# A confirmed rule stops a change that is under way

Area: Branches and review

**Found by** reading [the fix for merges](confirmed-rule-stops-a-merge-that-is-under-way.md). Changes of two files landed in a path after `protect` had succeeded.

**Cause.** A driver checks the rules before it asks a witness to publish, and the witness may stall. A rule waited only for merges.

**Fix.** It waits for each pending change that the rules would now refuse. A first script had only slow links, and showed nothing: the rule's own two looks outlast a publish. It takes a stalled witness and a driver that is restarted.

**Test.** `checks/bugs/tests/branches/confirmed-rule-stops-a-change-that-is-under-way.py`.

**Cost.** A rule's node reads each pending change. The rule is not confirmed while a change of protected paths is in doubt.
