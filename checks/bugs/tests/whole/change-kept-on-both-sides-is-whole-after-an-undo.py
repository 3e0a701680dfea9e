# Known issue: If both sides of a `regional` cut keep a held change with a new file, and one undoes its decision, the file is in the tree after the heal and the lines are not. Decide held changes on one side only. [wrong answer, race]
"""Input: regional placement. Cy's change, a line in `x` and a new file, is held. In a cut both sides keep it, and one of them undoes its decision.
(It is played in six directories, each side undoing in three.)
Happens: after the heal the new file is in the tree, and the line is not, for good.
Right: the change is in the tree whole, or held whole. CONTROL=1: no undo."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
homes = [f"d{n}" for n in range(6)]
c.fill({f"{home}/x": "old\n" for home in homes})
ada, bob, cy, dee = c.client("ada"), c.client("bob", "west-1"), c.client("cy"), c.client("dee")
for home, file in zip(homes, cy.read_many([f"{home}/x" for home in homes])):
    dee.land(dee.read(file.path).append("dee\n"), message="dee")
    cy.land(file.append("cy\n"), ogv.create(f"{home}/new", "cy\n"), message="cy").held or unset("not held")
ada.latest(), bob.latest()
c.admin("cut", "west")
until_apart(ada, bob)
keep = lambda repo, home: repo.decide(repo.conflicts(home)[0], keep_all=True, message="keep")
for n, home in enumerate(homes):
    one, other = (ada, bob) if n % 2 else (bob, ada)
    kept = keep(one, home)
    CONTROL or one.undo(kept.op)
    keep(other, home)
c.admin("heal")
until_healed(ada, bob)
time.sleep(10)
split = lambda: [
    home
    for files in [tree(ada)]
    for home in homes
    if ("cy" in files[f"{home}/x"]) != (f"{home}/new" in files)
]
until(lambda: not split(), 10, 1)
verdict(not split(), f"split: {split()} in {tree(ada)}, conflicts {listed(ada)}")
