"""Input: one node. Bob deletes `a`, edits `b` and creates `c`. Ada's stale edit of `a`, delete of `b` and new `c` are held.
Without the fix: each conflict names Bob's edit as the one in the tree, and his list with `mine` has none.
Right: it has every conflict that names an edit of his, and Cy's list has none. CONTROL=1: they only edit the same line of `a`."""

from clusterlab import *

c = Cluster("--nodes", "1", "--regions", "1")
c.fill({"a": "old\n", "b": "old\n"})
ada, bob = c.client("ada"), c.client("bob")
stale = [ada.read("a").write("ada\n"), ada.read("b").delete(), ogv.create("c", "ada\n")]
first = [bob.read("a").delete(), bob.read("b").write("bob\n"), ogv.create("c", "bob\n")]
if CONTROL:
    stale, first = stale[:1], [bob.read("a").write("bob\n")]
signed = [ada.sign(edit, message="ada") for edit in stale]
for edit in first:
    bob.land(edit, message="bob")
if sum(ada.send(change).held for change in signed) < len(signed):
    unset("an edit was not held")
bob.latest()
naming = sorted(it.path for it in bob.conflicts() if any(each.author == "bob" for each in it.contenders))
mine = sorted(it.path for it in bob.conflicts(mine=True))
cy = c.client("cy")
cy.latest()
others = [it.path for it in cy.conflicts(mine=True)]
verdict(
    mine == naming and not others, f"conflicts that name Bob: {naming}; with `mine`: {mine}; Cy's: {others}"
)
