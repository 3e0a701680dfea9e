# An outcome that is read during a decision is consistent

Area: Decisions

**Found by** the simulator. A result was held and contested, and named no conflict.

**Cause.** An undo had put the edit back in a conflict. One read found that copy open, and a decision settled it before the next read asked for its conflict.

**Fix.** The client then looks again at what the decisions have done.

**Wrong guess.** That a decision's `Publish` had met a node's `Void`.

**Test.** `checks/bugs/tests/decisions/outcome-during-a-decision-is-consistent.py` puts a decision before each request in turn.

**Cost.** A few more reads, in that race only.
