"""In a partition, two changes of Ada's are each saved early in one region, and late in another.
Wrong: a mirror puts her file in a commit that is not hers. Right: each file's commit is by its writer."""

from clusterlab import *

confine()
c = Cluster("--placement", "regional").as_default()
ada, bob, west = c.client("ada"), c.client("bob"), c.client("ada", "west-1")
west.latest(), cli("cluster", "cut", c.dir, "west"), until_apart(ada, west)
change = ada.sign(ogv.create("ada", "a\n"), message="Add")
again = ada.sign(ogv.create("ada2", "a\n"), message="Add")
ada.send(change), west.send(again)
for number in range(4):
    bob.land(ogv.create(f"bob{number}", "b\n"), message="Add")
    west.land(ogv.create(f"ada-{number}", "a\n"), message="Add")
ada.send(again), west.send(change)
cli("cluster", "heal", c.dir), until_healed(ada, west)
spawn(OGV, "git", "export", ROOT / "m.git", "--follow", stdout=subprocess.PIPE).stdout.readline()
authors = {path: git("m.git", "log", "--format=%an", "ogv", "--", path) for path in tree(ada)}
verdict(len(authors) == 10 and all(path[:3] == name for path, name in authors.items()), authors)
