# A merge by words keeps equal lines

Area: Decisions

**Found by** a tester of clients and connectors. A second `}` that one side had added was gone, in 59 of 363 random merges.

**Cause.** Each merged line took the identity of the first equal line, and a line is placed only once.

**Fix.** The merged lines are aligned with each side in turn, and each identity is given once.

**Test.** `checks/bugs/tests/decisions/merge-by-words-keeps-equal-lines.py`, and `a_merge_by_words_keeps_every_equal_line_that_a_side_added`.

**Cost.** No calls or format. Latency was not measured.
