"""With `regional` placement, the west is cut off. On each of three branches, Ada keeps a held edit in the east, and Bob drops or undoes
it in the west.
Wrong: after the heal, the edit is in the tree, and no conflict shows that they disagree.
Right: one decision waits in a conflict. To keep Bob's takes the edit out, and to drop his leaves it in."""

from clusterlab import *

confine()
c = Cluster(*PATIENT, "--nodes", "2", "--regions", "2", "--placement", "regional").as_default()
c.fill({"f": "old\n"})
ada, bob, held = c.client("ada"), c.client("bob", "west-1"), {}
for name in ("kept", "dropped", "undone"):
    stale = ada.on(ada.start_branch(name).name).read("f")
    _, held[name] = (ada.on(name).land(stale.write(text), message="Edit").op for text in ("first\n", "second\n"))
bob.latest()
cli("cluster", "cut", c.dir, "west")
until_apart(ada, bob)
for name, op in held.items():
    east, west = ada.on(name), bob.on(name)
    east.decide(east.conflicts()[0], keep=op)
    west.undo(op) if name == "undone" else west.decide(west.conflicts()[0], drop=True)
cli("cluster", "heal", c.dir)
until_healed(ada, bob)
for name in held:
    branch = ada.on(name)
    len(branch.conflicts()) == 1 and tree(branch) == {"f": "second\n"} or verdict(False, name, tree(branch))
    how, wanted = ({"drop": True}, "second\n") if name == "dropped" else ({"keep": "bob"}, "first\n")
    branch.decide(branch.conflicts()[0], **how)
    not branch.conflicts() and tree(branch) == {"f": wanted} or verdict(False, name, tree(branch))
ada.submit("kept")
verdict(tree(ada) == {"f": "first\n"}, tree(ada))
