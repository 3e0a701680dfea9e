# A line that was removed in a merge stays out after a decision

Area: Working copies

Found by a tester of the fixes to working copies. An author took one of their held lines out while merging. Somebody kept the held edit, and the next
sync put that line back in silence.

**Cause.** [The fix before](merge-after-a-decision-has-a-true-base.md) put in the base only the kept lines that the file still had. The others looked
like new lines of the tree.

**Fix.** All of them go into the base.

**Test.** `checks/bugs/tests/copies/line-removed-in-a-merge-stays-out-after-a-decision.sh`.

**On the way.** Leaving them out was meant to be the careful choice, as it could remove no line. It undid a local edit instead.

**Cost.** None.
