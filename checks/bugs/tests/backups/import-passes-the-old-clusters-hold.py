"""Input: the steps of docs/operating.md. Restore a backup, run `cluster upgrade` on the copy, and bring it up to date
with `bundle import` of a later backup. That backup has one stale edit, which the first cluster held.
Without the fix: `upgrade` has revoked the first cluster's key, so the import is refused at the Hold, each time it is run. The stale
edit itself is saved without its Hold, and pushes the landed edit out of the copy's tree.
Right: the copy has the tree of the backup."""

from clusterlab import *

one = ("--nodes", "1", "--regions", "1")
c = Cluster(*one)
c.fill({"f": "old\n"})
cli("cluster", "upgrade", c.dir)
ada, bob = c.client("ada"), c.client("bob")
cli("bundle", "export", f"{ROOT}/1.bundle", "--url", c.url())
stale = bob.sign(bob.read("f").write("bob, stale\n"), message="stale")
time.sleep(0.1)
ada.land(ada.read("f").write("ada, landed\n"), message="first")
if not bob.send(stale).held:
    unset("the stale edit was not held")
cli("bundle", "export", f"{ROOT}/2.bundle", "--url", c.url())
copy = Cluster(*one, "--restore", f"{ROOT}/1.bundle", name="copy")
cli("cluster", "upgrade", copy.dir)
status, answer = run("bundle", "import", f"{ROOT}/2.bundle", "--url", copy.url())
print("import:", status, answer)
there = tree(copy.client("ada"))
verdict(status == 0 and there == tree(ada), f"the backup has {tree(ada)}, and the copy {there}")
