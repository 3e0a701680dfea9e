# A watch is right about a change that was still landing

Area: Watches and history

Found by a tester of overload. After a token from the middle of a landing, a clean change gave `decided`, and a held one gave no `held`.

**Cause.** The list at the earlier cut counted a pending claim as a conflict.

**Fix.** The comparison is made in the node, by the rule that its index uses, in which a pending claim does not wait.

**Test.** `checks/bugs/tests/watches/watch-is-right-about-landing-changes.py`.

**Cost.** None beyond [the query](sync-after-many-rewrites.md).
