"""Undoing a decision that was made on a branch, once that is merged, takes nobody's line out in silence.

One node. Bob adds a line on a branch, and Ada adds one at the same place on main. She keeps both, submits the branch, and
then undoes her decision.

Wrong: Bob's line leaves main. No conflict has it, and the result names nobody under `removed` or `dropped`.
Right: his line waits in a conflict, as after any other undone decision. Or the undo is refused, or at least names him.
CONTROL=1 undoes the decision on the branch, with no submit.
"""

from merged_decision import *

where, decision = keep_both(submits=not CONTROL)
try:
    undone = where.undo(decision.op)
except ogv.Error as error:
    verdict("bob" in where.read("f").text, f"it was refused: {error.message}")
text, named = where.read("f").text, [it.author for it in undone.removed + undone.dropped]
held = held_authors(where)
verdict("bob" in text or "bob" in held + named, f"f is {text!r}, conflicts hold {held}, and the result names {named}")
