"""A copy lands a text of 14 MB on a branch, which takes several works, and then changes its last line. The first land is picked elsewhere, and undone and redone there.
Right: each tree has all of the text or none, and the copy has no change left."""

from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({"f": "f\n"})
ada, copy = c.client("ada"), c.clone("bob")
text = "".join(f"row {n} {'x' * 60}\n" for n in range(200_000))
put(f"{copy}/table", text), put(f"{copy}/z", "z\n")
first = cli("land", "-m", "Add", "--branch", "b", cwd=copy)
put(f"{copy}/table", text + "more\n")
second = cli("land", "-m", "More", cwd=copy)
cli("sync", cwd=copy)
ada.latest()
right = [not first["held"] and not second["held"], not cli("status", cwd=copy)["changes"], ada.on("b").read("table").text == text + "more\n"]
ada.start_branch("other")
other = ada.on("other")
picked = other.pick(first["op"])
right.append(other.read("table").text == text)
undone = other.undo(picked.op)
right.append(list(tree(other)) == ["f"])
other.undo(undone.op)
right.append(other.read("table").text == text)
verdict(all(right), right)
