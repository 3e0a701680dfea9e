"""Input: regional placement. In a partition, each side creates the same path, so neither file is held. After the heal someone
joins the two, by keeping all or with a merged file, and undoes that.
Right: the tree is as before the decision, the other file is in an open conflict again, and keeping all has each line once."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill({"f": "f\n"})
eve, wes = c.client("eve"), c.client("wes", "west-1")
paths = {"all": {"keep_all": True}, "merged": {"content": "wes\nboth\neve\n"}}
until_healed(eve, wes)
c.admin("cut", "west")
until_apart(eve, wes)
for path in paths:
    for repo, text in ((eve, "eve\n"), (wes, "wes\n")):
        repo.land(ogv.create(path, text), message="add").held and unset("a new file was held")
c.admin("heal")
until_healed(eve, wes)
until(lambda: len(eve.conflicts()) == 2, 15) or unset("the files do not conflict")

got, right = {}, {}
for path, how in paths.items():
    before, [conflict] = tree(eve)[path], eve.conflicts(path)
    eve.undo(eve.decide(conflict, **how, message="join").op)
    undone, reopened = tree(eve).get(path), eve.conflicts(path)
    for conflict in reopened:
        eve.decide(conflict, keep_all=True, message="join")
    got[path] = undone, len(reopened), sorted(tree(eve).get(path, "").split())
    right[path] = before, 1, ["eve", "wes"]
verdict(got == right, got, right, listed(eve))
