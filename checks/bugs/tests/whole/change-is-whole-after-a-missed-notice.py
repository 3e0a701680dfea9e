"""Input: regional placement. During a cut, each side lands 120 changes, and each of east's shares one file with one of west's. At the
heal one node of three is down in each region. They are started five seconds later.
Without the fix: a node acts on a lost contest only when its notice comes, and gives up after eight tries in 2 s. Changes whose
operation was indexed on the nodes that were down stay split for good.
Right: "After the heal, a node voids a change that has lost a contest for lines", so that it is held whole."""

from clusterlab import *

confine()
c = Cluster("--nodes", "6", "--regions", "2", "--placement", "regional")
c.fill({f"{name}{n}": "old\n" for name in ("shared", "ada", "bob") for n in range(120)})
people = {"ada": c.client("ada"), "bob": c.client("bob", "west-1")}
people["ada"].latest()
c.admin("cut", "west")
until_apart(*people.values())
for name, repo in people.items():
    for n in range(120):
        if repo.land(
            *(repo.read(f"{path}{n}").write(f"{name}\n") for path in ("shared", name)), message=name
        ).held:
            unset("a change was held during the cut")
c.kill("east-3", "west-3")
c.admin("heal")
time.sleep(5)
c.up()


def split():
    now = tree(people["ada"])
    return [
        f"{name}{n}"
        for name in people
        for n in range(120)
        if (now[f"{name}{n}"] == f"{name}\n") != (now[f"shared{n}"] == f"{name}\n")
    ]


until(lambda: not split(), 25, 1)
verdict(not split(), f"changes that are split 25 s after all nodes are back: {split()}")
