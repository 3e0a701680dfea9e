# Input: Bob's edit is held. Cy drops it. Ada undoes that decision, which opens the conflict again.
# Wrong: the held contender is listed as Ada's. Bob's `conflicts(mine=True)` is empty, his own watch does not say that it is held, and `keep="bob"` is refused.
# Right: "the author of a held edit is told", and a contender can be kept by its author's name, as before the drop. CONTROL=1 leaves out the drop and its undo.
from desk import *

repo = up()
ann, bob, cy = (agent(repo, name) for name in ("ann", "bob", "cy"))
create(ann, {"f": "old\n"})
before = bob.latest()
file = bob.read("f")
assert not ann.land(ann.read("f").write("ANN\n"), message="Ann").held
assert bob.land(file.write("BOB\n"), message="Bob").held
if not CONTROL:
    cy.latest()
    drop = cy.decide(cy.conflicts()[0], drop=True)
    before = repo.latest()
    assert repo.undo(drop.op).saved
bob.latest()
[conflict] = bob.conflicts()
held, mine = [it.author for it in conflict.contenders if not it.in_tree], len(bob.conflicts(mine=True))
told = [
    notice.happened for update in bob.watch(mine=True, after=before, timeout=1) for notice in update.notices
]
try:
    kept = bob.decide(conflict, keep="bob").saved
except ogv.Error as error:
    kept = str(error)
verdict(
    mine and "held" in told and kept is True, {"held": held, "mine": mine, "told": told, "keep bob": kept}
)
