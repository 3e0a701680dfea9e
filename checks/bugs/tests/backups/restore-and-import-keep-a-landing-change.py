"""Input: a backup is taken while a change to two files is between its claim and its Publish, as on any busy cluster. The change
lands, and Bob builds another on it. The backup is restored, and a few seconds later brought up to date with `bundle import`.
Without the fix: the copy's nodes have voided the pending claim by then. The import succeeds, but the change that had landed is out of the
copy's tree for good, and Bob's is split.
Right: after importing a backup, a copy to which nobody has written has the backup's tree."""

from clusterlab import *

c = far_regions()
c.fill({name: "old\n" for name in "abc"})
ada, bob, tokens = c.client("ada"), c.client("bob"), []
edits = [ada.read(path).write("ada\n") for path in "ab"]
once_saved(bob, lambda: tokens.append(bob.token))
ada.land(*edits, message="ada").held and unset("Ada's change was held")
[token] = tokens
cli("bundle", "export", f"{ROOT}/1.bundle", "--url", c.url(), "--at", token)
bob.latest()
bob.land(*(bob.read(path).write("bob\n") for path in "ac"), message="bob")
cli("bundle", "export", f"{ROOT}/2.bundle", "--url", c.url())
copy = Cluster("--nodes", "1", "--regions", "1", "--restore", f"{ROOT}/1.bundle", name="copy")
time.sleep(4)
if tree(copy.client("ada"))["a"] != "old\n":
    unset("the claim was not pending in the first backup")
cli("bundle", "import", f"{ROOT}/2.bundle", "--url", copy.url())
there = copy.client("ada")
verdict(
    tree(there) == tree(bob),
    f"the backup has {tree(bob)}, and the copy {tree(there)}, with conflicts {listed(there)}",
)
