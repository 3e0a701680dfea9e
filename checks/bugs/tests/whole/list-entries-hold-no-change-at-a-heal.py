"""Input: regional placement, `CHANGELOG=all`, and a cut. Ada (east) and Bob (west) each `land` a change to a file of their own, with an entry in the list. West takes his only file by file.
Without the fix: at the heal Bob's or Ada's whole change leaves the tree, with every later change that added an entry on that side.
Right: every file and every entry is in the tree.
CONTROL=1: they call `sign` and `send`, which read the rules."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
names = ["ada1", "bob1", "ada2", "bob2"]
c.fill({".ogvrules": "CHANGELOG=all\n", "CHANGELOG": "old\n"} | dict.fromkeys(names, "old\n"))
ada, bob = c.client("ada"), c.client("bob", "west-1")
ada.latest(), bob.latest()
c.admin("cut", "west")
until_apart(ada, bob)
for repo, name in zip([ada, bob] * 2, names):
    edits = repo.read(name).write("new\n"), repo.read("CHANGELOG").append(f"{name}\n")
    how = {"message": name, "each_file": repo is bob}
    if (repo.send(repo.sign(*edits, **how)) if CONTROL else repo.land(*edits, **how)).held:
        unset("a change was held during the partition")
c.admin("heal")
until_healed(ada)


def is_all_there():
    now = tree(ada)
    return all(now[name] == "new\n" and name in now["CHANGELOG"].split() for name in names)


verdict(until(is_all_there, 20, 0.5), f"{tree(ada)}, conflicts {listed(ada)}")
