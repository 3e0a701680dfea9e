# A dead client's failed condition leaves no conflict

Area: Whole changes

**Found by** reading what [an earlier fix](failed-condition-leaves-no-conflict.md) left open. If the client of an `if_unchanged` change died, the change stayed as a conflict although its condition had failed.

**Cause.** A node could only void it.

**Fix.** A node may sign a `Withdraw`. It tries an idle claim that has a condition, and withdraws it if that has failed. If it has not, the change is held, as any dead client's is.
A `Publish` that comes after is refused as stale, since with it the change would be a conflict again.

**Tests.** `checks/bugs/tests/whole/dead-clients-failed-condition-leaves-no-conflict.py`, and a story in the simulator's `stories/late.rs`.

**Cost.** One trial. Reduction is the same, but version 0.2 refuses a bundle with such a step.
