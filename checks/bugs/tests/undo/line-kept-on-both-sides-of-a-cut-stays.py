"""Input: regional placement. Cy's line is held beside Dee's. In a partition, one side keeps both. So does the other, which then undoes that and keeps both again.
After the heal the two sides' decisions conflict, and Ada keeps all. (It is played in six files, each side first in three.)
Happens: that last `keep_all` takes Cy's line out of the tree, and leaves no conflict, though every side had ended by keeping it.
Right: the file has both lines. CONTROL=1: no undo, and no second decision."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
paths = [f"f{n}" for n in range(6)]
c.fill({path: "old\n" for path in paths})
ada, bob, cy, dee = c.client("ada"), c.client("bob", "west-1"), c.client("cy"), c.client("dee")
for file in cy.read_many(paths):
    dee.land(dee.read(file.path).append("dee\n"), message="dee")
    cy.land(file.append("cy\n"), message="cy").held or unset("not held")
ada.latest(), bob.latest()
c.admin("cut", "west")
until_apart(ada, bob)
keep = lambda repo, path: repo.decide(repo.conflicts(path)[0], keep_all=True, message="keep")
for n, path in enumerate(paths):
    one, other = (ada, bob) if n % 2 else (bob, ada)
    keep(one, path)
    kept = keep(other, path)
    if not CONTROL:
        other.undo(kept.op), keep(other, path)
    all("cy" in it.read(path).text for it in (ada, bob)) or unset("a side lacks the line")
c.admin("heal")
until_healed(ada, bob)
time.sleep(3)
before = tree(ada)
for path in paths:
    for _ in range(4):
        ada.conflicts(path) and keep(ada, path)
lost = {path: text for path, text in tree(ada).items() if text.count("cy") != 1}
verdict(not lost, f"after the heal {before}; after keeping all, wrong: {lost}, conflicts {listed(ada)}")
