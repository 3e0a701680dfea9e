"""Input: Bob changes `x` and `y`. Ada changes `x` and adds the file `new`. Cy and then Di
each edit another line of `new`, and both land. When that is imported, Ada's change has lost `x`, and is held. Someone keeps it.
Wrong: `new` comes back with only one of the two edits. The other is in no file and no conflict, and the result does not name it.
Right: both are in the file or in an open conflict. CONTROL=1: only Cy edits it."""

from clusterlab import *

own, copy = start_apart("xy", "cy", "di")
ada, bob = copy.client("ada"), own.client("bob")
editors = {name: copy.client(name) for name in (["cy"] if CONTROL else ["cy", "di"])}
x = ada.read("x")
bob.land(*(bob.read(path).write("bob\n") for path in "xy"), message="bob")
landed = ada.land(x.write("ada\n"), ogv.create("new", "1\n2\n3\n4\n5\n"), message="ada")
for line, (name, repo) in enumerate(editors.items()):
    repo.observe(landed.token)
    if (landed := repo.land(repo.read("new").splice(3 * line, 3 * line + 1, f"{name}\n"), message=name)).held:
        unset(f"{name} was held")
ada = meet(own, copy)
if not until(lambda: "new" not in tree(ada), 30):
    unset(f"it was not voided: {listed(ada)}")
[conflict] = ada.conflicts()
kept = ada.decide(conflict, keep=next(it.op for it in conflict.contenders if not it.in_tree))
text = tree(ada).get("new", "") + "".join(
    side.text or "" for it in ada.conflicts() for each in it.contenders for side in each.sides
)
lost = [name for name in editors if name not in text.split()]
verdict(
    not lost, f"lost {lost}: {tree(ada)}, conflicts {listed(ada)}, dropped {kept.dropped}, left {kept.left}"
)
