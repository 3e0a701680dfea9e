# Input: Bob signs a change to two files, and a second one that adds a line below his first (`applied_to`). Ada's edit makes both wait. She keeps Bob's side.
# Wrong: all his lines are in the tree, and the result lists one of them under `dropped`.
# Right: `dropped` is empty.
from desk import *

ada = up()
bob = agent(ada, "bob")
create(ada, {"f": "1\n2\n3\n", "g": "1\n2\n3\n"})
bob.latest()
f, g = bob.read("f"), bob.read("g")
changes = [bob.sign(f.replace("2", "B1"), g.replace("2", "B1"), message="First")]
if not CONTROL:
    changes.append(bob.sign(changes[0].applied_to(f).splice(2, 2, "B2\n"), message="Second"))
ada.land(ada.read("f").replace("2", "A"), message="Rival")
assert all(bob.send(change).held for change in changes)
ada.latest()
[conflict] = ada.conflicts()
decided = ada.decide(conflict, keep="bob")
now = tree(ada)
assert "B1" in now["f"] and "B1" in now["g"] and (CONTROL or "B2" in now["f"]), now
verdict(not decided.dropped, now, "dropped:", [(it.author, it.path, it.lines) for it in decided.dropped])
