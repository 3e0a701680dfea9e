# A merge tells equal lines apart

Area: Decisions

**Found by** a tester who followed up a suspicion. Two authors each deleted one of two equal lines, and one stayed.

**Cause.** The merge diffed by text.

**Fix.** It goes by identity. Text is used only within lines that both have changed, and only if no two of those are equal.

**What went wrong.** Text was at first also tried on changes that only touch. A random test found two misplaced lines that way.

**Test.** `checks/bugs/tests/decisions/lines-rule-tells-equal-lines-apart.py`, and `a_merge_puts_each_change_where_it_was_made_or_is_refused`.

**Cost.** No calls or format. Latency was not measured.
