"""Input: regional placement, and `CHANGELOG=all`. Ada signs a change to two files and the list. Wes adds an entry from west, which outranks hers. West is cut off, and she sends her change.
Without the fix: east's node takes Wes's entry for one that has just come with a heal, and leaves hers held for 20 s.
Right: it keeps hers at once. CONTROL=1: no cut."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill({".ogvrules": "CHANGELOG=all\n", "CHANGELOG": "old\n", "x": "old\n", "y": "old\n"})
ada, wes = c.client("ada"), c.client("wes", "west-1")
until_healed(ada, wes)
edits = lambda repo, path, name: (
    repo.read(path).write(f"{name}\n"),
    repo.read("CHANGELOG").append(f"{name}\n"),
)
stale = edits(ada, "x", "ada")
wes.land(*edits(wes, "y", "wes"), message="wes")
time.sleep(8)  # A node that has just started looks for split changes first.
change = ogv.Change(bytes(ada.sign(*stale, message="ada")))
until_healed(ada)
if not CONTROL:
    c.admin("cut", "west")
    until_apart(ada, wes)
ada.send(change)
tree(ada)["x"] == "ada\n" or unset("her entry would have displaced his, so all of her change is held")
has_both = lambda: sorted(tree(ada)["CHANGELOG"].split()) == ["ada", "old", "wes"]
verdict(until(has_both, 10, 0.5), f"{tree(ada)}, conflicts {listed(ada)}")
