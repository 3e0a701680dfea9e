# Restored lines keep their order beside a decision's

Area: Undo

Found by the account of lines, once it checked order. An edit replaced `1 2`, a merge put `1` back, and the undo of the edit gave `2 1`. There were four more
causes in the first 30 runs.

**Cause.** A line that was gone knew nothing of a neighbour that had come back elsewhere. In the trace, a line could pass another at an insertion, one that a
wide hunk only kept could count as moved, and the lines that place others were forgotten too soon.

**Fix.** A line that comes back passes those that it has never stood beside, to be on the right side of an old neighbour. The trace matches the longest run of
kept lines, and lets no line pass another.

**Test.** `a_line_returns_in_order_with_one_that_a_merge_has_put_back` in `crates/client/tests/lines/undo.rs`, and the account.

**On the way.** Stamps first told which lines were newer, and a clock that went back then caused a swap of its own. Only the trace does now.

A line therefore passes no line whose writer is not traced, and
`checks/bugs/tests/undo/line-returns-in-order-past-later-lines.py` still fails.

**Cost.** Not measured.
