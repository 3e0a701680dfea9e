"""Two regions with `regional` placement that are cut apart, with Ada in east and Bob in west."""

from clusterlab import *


def start(cases):
    """Each case has a directory with the files `w`, `x` and `y`."""
    confine()
    c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
    c.fill({f"{case}/{path}": "old\n" for case in cases for path in "wxy"})
    cli("cluster", "upgrade", c.dir)
    return c, c.client("ada"), c.client("bob", "west-1")


def cut(c, ada, bob, cases):
    """Gives each `x` and `y` as Ada read it before. A later read could have news of Bob's edit, and so give hers the greater depth."""
    ada.latest()
    old = {file.path: file for file in ada.read_many([f"{case}/{path}" for case in cases for path in "xy"])}
    c.admin("cut", "west")
    until_apart(ada, bob)
    for side, repo in (("east", ada), ("west", bob)):  # Each side's first change may wait for the other.
        repo.land(*(ogv.create(f"{side}/{n}", "") for n in "12"), message="first")
    return old
