# Input: `regional` placement, and cuts that heal one region at a time. Ada sees her edit held and Bob's in the tree, and drops hers. Cy builds on Ada's elsewhere, so Bob sees his held and Ada's in the tree, and drops his.
# Wrong: after the heal the file has neither edit. Each drop named only its author's own line, no conflict has Bob's, and Bob is not told that the side which he left in the tree has gone.
# Right: `--drop` "leaves the tree as it is" (conflicts.md), so one edit is in the tree or both are in a conflict. CONTROL=1: Ada does not drop.
from clusterlab import *

confine()
cluster = Cluster("--placement", "regional")
urls = cluster.urls()
ada, bob, cy = cluster.agent("ada", urls["east"]), cluster.agent("bob", urls["west"]), cluster.agent("cy", urls["north"])
start = ada.land(ogv.create("f", "1\n2\n3\n"), message="Start")
for client in (bob, cy):
    client.observe(start.token), client.read("f")


def only_cut(*regions):
    """Nodes take up new cuts one by one, so all links are closed before any opens. No node runs while none is cut."""
    [cli("cluster", "cut", cluster.dir, region) for region in urls]
    cluster.signal(signal.SIGSTOP, *cluster.nodes)
    try:
        cli("cluster", "heal", cluster.dir)
        [cli("cluster", "cut", cluster.dir, region) for region in regions]
    finally:
        cluster.signal(signal.SIGCONT, *cluster.nodes)


def sees_own_held(client, name):
    [conflict] = until(lambda: client.latest() and client.conflicts(), 60)
    assert [it.author for it in conflict.contenders if not it.in_tree] == [name], conflict
    return conflict


only_cut("west")
until_apart(ada, bob, cy)
bobs, adas = in_one_second(
    lambda: bob.sign(bob.read("f").replace("2", "BOB"), message="Bob"),
    lambda: ada.sign(ada.read("f").replace("2", "ADA"), message="Ada"),
)
assert not bob.send(bobs).held
landed = ada.send(adas)
cy.observe(landed.token)
seen = cy.read("f")
only_cut("north")
conflict = sees_own_held(ada, "ada")
until(lambda: bob.latest() and bob.conflicts(), 60) or unset("Ada's edit did not reach the west")
only_cut("north", "east")
until_apart(ada, bob, cy)
assert CONTROL or ada.decide(conflict, drop=True).saved
assert not cy.land(seen.replace("ADA\n", "ADA\nCY\n"), message="Cy").held
only_cut("east")
until(lambda: bob.latest() and "CY" in bob.read("f").text, 60) or unset("Cy's edit did not reach the west")
assert bob.decide(sees_own_held(bob, "bob"), drop=True).saved
before = bob.token
cli("cluster", "heal", cluster.dir)
until_healed(bob)
text, conflicts = bob.read("f").text, bob.conflicts()
shown = "".join(side.text or "" for it in conflicts for each in it.contenders for side in each.sides)
told = [
    notice.happened for update in bob.watch(mine=True, after=before, timeout=1) for notice in update.notices
]
verdict("ADA" in text or "BOB" in text + shown, {"file": text, "in conflicts": shown, "Bob is told": told})
