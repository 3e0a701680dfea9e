# A dead client's failed condition still leaves a conflict

Area: Whole changes

**Found by** reading what [an earlier fix](failed-condition-leaves-no-conflict.md) left open. If the client of an `if_unchanged` change dies, the change stays as a conflict although its condition has failed.

**Cause.** A node can only void it.

**Tried.** A node tried each idle claim that had a condition, and signed a `Withdraw` if that had failed. It worked, and was taken out again: version 0.2 checks who may sign that step,
so its nodes, `verify` and restore would refuse such a history. The fix needs a new level.

**What stays.** A `Publish` that comes after the `Void` is refused as stale, so that a driver which is still alive can withdraw the claim.

**Test.** `checks/bugs/tests/whole/dead-clients-failed-condition-leaves-no-conflict.py` shows the fault.
