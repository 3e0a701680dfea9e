"""Input: regional placement. A cluster is restored from an old backup, and Ada lands a change to `a` and `b`. A newer backup turns up and is imported. It has Bob's change, which wins `a`.
Ada's edit of `b` stays, and Cy lands changes on top of it. Later Cy adds a line at the end of `a`. If no sweep follows, a node restarts.
Without the fix: the node voids Ada's change only now, and then each of Cy's. `b`, `c` and `d` go back to the backup, with no client at work.
Right: one of the changes is held at the import, and nothing leaves the tree later. CONTROL=1 leaves out the line in `a`."""

from clusterlab import *

old = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional", name="old")
old.fill(dict.fromkeys("abcde", "old\n2\n3\n4\n"))
bob = old.client("bob")
old.known_key("ada"), old.known_key("cy")
cli("bundle", "export", ROOT / "older", "--url", old.url())
bob.land(bob.read("a").replace("4", "four"), message="unrelated")
time.sleep(1.1)  # An edit outranks what it builds on only from the next second.
bob.land(*(bob.read(path).replace("old", "bob") for path in "ae"), message="bob")
cli("bundle", "export", ROOT / "newer", "--url", old.url())
old.admin("down")

c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional", "--restore", ROOT / "older")
c.admin("upgrade")
ada, cy = c.client("ada"), c.client("cy")
ada.land(*(ada.read(path).replace("old", "ada") for path in "ab"), message="ada")
cli("bundle", "import", ROOT / "newer", "--url", c.url())
firsts = lambda: {path: text.split()[0] for path, text in tree(cy).items()}
is_held = lambda name: any(name in authors for _, authors in listed(cy))
if until(lambda: firsts()["b"] == "old", 10):
    verdict(is_held("ada") and firsts()["a"] == firsts()["e"] == "bob", firsts(), listed(cy))
if (firsts()["a"], firsts()["e"], is_held("bob")) not in [("bob", "bob", False), ("ada", "old", True)]:
    verdict(False, "Bob's change has neither won nor been held:", firsts(), listed(cy))
for paths, text in (("bc", "cy-1"), ("cd", "cy-2")):
    if cy.land(*(cy.read(path).splice(0, 1, f"{text}\n") for path in paths), message=text).held:
        unset("Cy's change was held")
time.sleep(5)  # Well past any race.
CONTROL or cy.land(cy.read("a").append("5\n"), message="unrelated")
before = firsts()
if not until(lambda: firsts() != before, 5):
    print("restarting west-1")
    c.kill("west-1"), c.start("west-1")
    until(c.is_ready, 30) or unset("the node did not start")
has_changed = until(lambda: firsts() != before, 12)
until(lambda: firsts()["d"] == "old", 5 if has_changed else 0)
verdict(not has_changed, f"it was {before}, and is {firsts()}; conflicts {listed(cy)}")
