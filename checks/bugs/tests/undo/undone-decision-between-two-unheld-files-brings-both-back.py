"""Input: regional placement. In a partition, each side creates the same path, so neither file is held. After the heal someone
keeps one of the two, and undoes that. It is played with each side kept.
Right: the tree is as before the decision, the other file is in an open conflict again, and it can be kept."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill({"f": "f\n"})
eve, wes = c.client("eve"), c.client("wes", "west-1")
paths = {"winner-kept": True, "loser-kept": False}
until_healed(eve, wes)
c.admin("cut", "west")
until_apart(eve, wes)
for path in paths:
    for repo, text in ((eve, "eve\n"), (wes, "wes\n")):
        repo.land(ogv.create(path, text), message="add").held and unset("a new file was held")
c.admin("heal")
until_healed(eve, wes)
until(lambda: len(eve.conflicts()) == 2, 15) or unset("the files do not conflict")


def keep(path, in_tree):
    [conflict] = eve.conflicts(path)
    side = next(it for it in conflict.contenders if it.in_tree == in_tree)
    return eve.decide(conflict, keep=side.op, message="keep")


got, right = {}, {}
for path, in_tree in paths.items():
    before = tree(eve)[path]
    decision = keep(path, in_tree)
    try:
        eve.undo(decision.op)
    except ogv.Error as refusal:
        verdict(False, refusal)
    undone, reopened = tree(eve).get(path), len(eve.conflicts(path))
    reopened == 1 and keep(path, False)
    got[path] = undone, reopened, tree(eve).get(path)
    right[path] = before, 1, "wes\n" if before == "eve\n" else "eve\n"
verdict(got == right, got, right, listed(eve))
