"""Input: regional placement, `CHANGELOG=all`, and a cut. Bob (west) changes `x` and `y`. In the east, Ada changes `x` with an entry in the list,
and then Cy changes `z`, which nobody else touches, with an entry after hers. The network heals, and Ada's change is held.
Without the fix: Cy's `z` stays in the tree, and his entry is out of it for good. A drop of Ada's change drops it too.
Right: his entry is kept without hers, and hers comes once if her change is kept. CONTROL=1: Cy's entry is at the top of the list, and not beside Ada's."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill({".ogvrules": "CHANGELOG=all\n", "CHANGELOG": "old\n", "x": "old\n", "y": "old\n", "z": "old\n"})
ada, cy, bob = c.client("ada"), c.client("cy"), c.client("bob", "west-1")
ada.latest(), cy.latest(), bob.latest()
c.admin("cut", "west")
until_apart(ada, bob)
results = [
    repo.land(*(repo.read(path).append(f"{name}\n") for path in ("x", other)), message=name)
    for repo, name, other in ((bob, "bob", "y"), (ada, "ada", "CHANGELOG"))
]
cy.observe(ada.token)
log = cy.read("CHANGELOG")
results.append(
    cy.land(
        cy.read("z").append("cy\n"), log.splice(0, 0, "cy\n") if CONTROL else log.append("cy\n"), message="cy"
    )
)
all(it.held is False for it in results) or unset("a change was held during the cut")
c.admin("heal")
until_healed(ada, bob)
until(lambda: tree(ada)["x"] == "old\nbob\n", 20) or unset("Ada's change did not lose")
right = {"x": "old\nbob\n", "z": "old\ncy\n", "CHANGELOG": "cy\nold\n" if CONTROL else "old\ncy\n"}
until(lambda: right.items() <= tree(ada).items(), 40, 0.5) or verdict(False, tree(ada), listed(ada))
(conflict,) = ada.conflicts()
ada.decide(conflict, keep_all=True)
now = tree(ada)
verdict(
    sorted(now["CHANGELOG"].split()) == ["ada", "cy", "old"] and "ada" in now["x"] and not listed(ada),
    now,
    listed(ada),
)
