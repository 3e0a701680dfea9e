"""A branch's conflict names every held edit, and a decision says whose lines it gives up.

One node. Bob lands three lines on a branch, and Cy rewrites one of them there. Ada changes the same place on main, so the
branch has a conflict. She drops what is held.

Wrong: the conflict shows Bob's lines under Cy's name and message, and has no word of Bob's edit. The result says that only
Cy's lines were dropped, though two of the three were Bob's.
Right: as on main, the conflict names Bob's edit, and `dropped` has Bob.
CONTROL=1 leaves out Cy's edit.
"""

from desk import *

ada = up()
create(ada, {"f": "a\nb\nc\nd\ne\n"})
ada.start_branch("b")
bob = agent(ada, "bob").on("b")
bob.land(bob.read("f").write("a\nbob 1\nbob 2\nc\nd\ne\nbob 3\n"), message="Bob")
cy = agent(ada, "cy").on("b")
CONTROL or cy.land(cy.read("f").replace("bob 2", "cy"), message="Cy")
ada.land(ada.read("f").replace("b\n", "ada\n"), message="Ada")

ada.latest()
conflict, *_ = ada.on("b").conflicts() or unset("the branch has no conflict")
held = [it.author for it in conflict.contenders if not it.in_tree]
dropped = [it.author for it in ada.on("b").decide(conflict, drop=True, message="Drop").dropped]
"bob" in ada.on("b").read("f").text and unset("Bob's lines were not dropped")
verdict("bob" in held and "bob" in dropped, f"the conflict held edits of {held}, and the result dropped {dropped}")
