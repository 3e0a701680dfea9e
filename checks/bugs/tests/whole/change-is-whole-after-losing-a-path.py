"""Input: regional placement, during a cut. Ada (east) lands a change that creates `new` and edits `a`, and another that
edits `gone` and `b`. Before that, Bob (west) has created `new` in a change of his own, and deleted `gone`.
Without the fix: after the heal, Ada's `new` and her edit of `gone` are out of the tree, and her edits of `a` and `b` stay.
Right: Whole. Each change is in the tree whole or not at all."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill({name: "old\n" for name in ("a", "b", "c", "gone")})
ada, bob = c.client("ada"), c.client("bob", "west-1")
ada.latest()
c.admin("cut", "west")
until_apart(ada, bob)
results = [
    bob.land(ogv.create("new", "bob\n"), bob.read("c").write("bob\n"), message="bob's new"),
    bob.land(bob.read("gone").delete(), message="delete"),
    ada.land(ogv.create("new", "ada\n"), ada.read("a").write("ada\n"), message="ada's new"),
    ada.land(ada.read("gone").write("ada\n"), ada.read("b").write("ada\n"), message="ada's edit"),
]
if any(it.held for it in results):
    unset("a change was held during the cut")
c.admin("heal")
until_healed(ada, bob)
time.sleep(10)
now = tree(ada)
has = lambda path, who: now.get(path) == f"{who}\n"
whole = (
    has("new", "ada") == has("a", "ada")
    and has("gone", "ada") == has("b", "ada")
    and has("new", "bob") == has("c", "bob")
)
verdict(whole, f"{now}, conflicts {listed(ada)}")
