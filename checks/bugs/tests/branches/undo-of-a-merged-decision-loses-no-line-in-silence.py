"""Undoing a decision that was made on a branch, once that is merged, takes nobody's line out in silence.

One node. Bob adds a line on a branch, and Ada adds one at the same place on main. She keeps both, submits the branch, and
then undoes her decision.

Wrong: Bob's line leaves main. No conflict has it, and the result names nobody under `removed` or `dropped`.
Right: his line waits in a conflict, as after any other undone decision. Or the undo is refused, or at least names him.
CONTROL=1 undoes the decision on the branch, with no submit.
"""

from desk import *

ada = up()
create(ada, {"f": "a\nb\n"})
ada.start_branch("b")
bob = agent(ada, "bob").on("b")
bob.land(bob.read("f").splice(1, 1, "bob\n"), message="Bob")
ada.land(ada.read("f").splice(1, 1, "ada\n"), message="Ada")
ada.latest()
conflict, *_ = ada.on("b").conflicts() or unset("the branch has no conflict")
decision = ada.on("b").decide(conflict, keep_all=True, message="Both")
CONTROL or ada.submit("b")
where = ada.on("b") if CONTROL else ada
"bob" in where.read("f").text or unset("Bob's line was not kept")

try:
    undone = where.undo(decision.op)
except ogv.Error as error:
    verdict("bob" in where.read("f").text, f"it was refused: {error.message}")
text, named = where.read("f").text, [it.author for it in undone.removed + undone.dropped]
held = [it.author for each in where.conflicts() for it in each.contenders if not it.in_tree]
verdict("bob" in text or "bob" in held + named, f"f is {text!r}, conflicts hold {held}, and the result names {named}")
