# Known issue: If both sides of a `regional` cut keep a held change with a new file, and one then moves that file, it is there twice after the heal, with no conflict. Delete one copy. [wrong answer]
"""Input: regional placement. Cy's change, a line in `x` and a new file, is held. In a cut both sides keep it, and one of them then renames the new file.
Happens: after the heal Cy's file is in the tree twice, under both names, and no conflict says so.
Right: it is there once, or a conflict is open. CONTROL=1: only the side that renames it keeps it."""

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
    keep(one, home)
    one.land(one.read(f"{home}/new").move(f"{home}/renamed"), message="rename")
    CONTROL or keep(other, home)
c.admin("heal")
until_healed(ada, bob)
time.sleep(10)
files = tree(ada)
twice = [
    home for home in homes if {f"{home}/new", f"{home}/renamed"} <= set(files) and not ada.conflicts(home)
]
verdict(not twice, f"twice in {twice}: {files}, conflicts {listed(ada)}")
