# A redo that crosses the undo of a decision takes the rival's lines out

Area: Undo

**Found by** the history check, in a run of the kind that CI makes. `undoing_a_decision_returns_its_lines` reported it.

**How it showed.** A held edit was kept and then undone. One author undid the decision while another undid that undo. The edit's lines were then in the tree and also held, and the rival's were gone. Neither result said so.

**Cause.** The undo of the decision finds the rival's lines back already, so it only opens the conflict again. Planned after that, the redo is refused. Planned before, it still applies.

**Fix.** That undo now spends the gaps where it finds its work done, so the two contend and one is held.

**Tests.** `checks/bugs/tests/undo/redo-that-crosses-a-decisions-undo-spares-the-rival.py`, and `a_redo_that_crosses_the_undo_of_its_decision_is_held` in `crates/client/tests/lines/undo.rs`.

**Cost.** An edit at that place that was made before the undo is held too, as it is by any undo that changes lines there.
