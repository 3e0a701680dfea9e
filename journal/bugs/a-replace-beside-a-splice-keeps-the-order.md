# A replace beside a splice keeps the order

Area: Decisions

**Found by** a tester of clients and connectors. A change with both gave its lines in the wrong order.

**Cause.** A `replace` was applied to the text, and the whole was then diffed again. That diff slid over like lines.

**Fix.** Each hunk is found within the lines that were quoted. Quoted lines that come back whole, with more at one end, are an insertion there.

**Test.** `checks/bugs/tests/decisions/replace-with-splice-keeps-the-order.py`, and `a_replacement_changes_only_the_lines_that_it_quotes`.

**Cost.** No calls or format. Latency was not measured.
