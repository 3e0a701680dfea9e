# A dead client's failed condition leaves no conflict

Area: Whole changes

**Found by** reading what [an earlier fix](failed-condition-leaves-no-conflict.md) left open. If the client of an `if_unchanged` change died, the change stayed as a conflict although its condition had failed.

**Cause.** Only its author may withdraw a claim that it drives. A node can only void it.

**Fix.** The client signs the `Withdraw` ahead. A `Renew` goes with the claim, and has that signature in a label. A node that finds the claim idle tries it, and if the condition has failed, saves the author's `Withdraw` in place of its own `Void`.
It tells the seats first, as for a `Void`, so that step crosses no `Publish`. Anyone can read the signature, so admission refuses it. A node withdraws a claim of an HTTP program itself.

**Tried first.** A node signed the `Withdraw`. That worked, and was taken out again: version 0.2 checks who may sign that step, so its `verify` and restore would refuse such a history.
A new level would not help, as clients of 0.2 cannot read a repository that starts at one.

**What stays.** If the condition still holds when the claim is found idle, the change is held like any other. So is that of a client of version 0.2.

**Tests.** `checks/bugs/tests/whole/dead-clients-failed-condition-leaves-no-conflict.py`, and a story in the simulator's `stories/late.rs`.

**Cost.** One more operation for a change with a condition, in the same call. One whose own files are stale is now saved and withdrawn, where it was refused at once. Views note each pending claim's first `Renew`, so they are rebuilt.

**Since then** [nodes drive every claim](../witnesses.md), and this scene cannot arise. Its test has gone.
