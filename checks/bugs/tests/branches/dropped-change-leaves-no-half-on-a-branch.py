"""On a branch, Bob's change to several files is held, and Ada decides against it in various ways.
Wrong: some of it stays, and nothing says so. Right: all of it goes, and comes back if the decision is undone. Where later
work builds on it, or the conflict is with main, the decision is refused."""

from desk import *

ada = up()
bob, got = agent(ada, "bob"), {}


def scene(name, contested="a", on_main=False):
    """Gives Ada's side of the branch, its files without Bob's change, and that change."""
    create(ada, {f"{name}/{it}": "old\n" for it in "abcd"})
    hers = ada.on(ada.start_branch(name).name)
    bob.latest()
    his = bob.on(name)
    a, b, c, d = his.read_many([f"{name}/{it}" for it in "abcd"])
    rival = ada if on_main else hers
    rival.land(*(rival.read(f"{name}/{it}").write("ada\n") for it in contested), message="Hers")
    before = tree(hers, name)
    edits = a.write("bob\n"), b.write("bob\n"), c.write("bob\n"), d.delete(), ogv.create(f"{name}/new", "bob\n")
    landed = his.land(*edits, message="His")
    need(landed.held, "it is not held")
    hers.latest()
    return hers, before, landed


hers, before, landed = scene("keep")
held = tree(hers, "keep")
got["listed"] = "keep/b" in printed("conflicts", "--branch", "keep").decode()
decided = hers.decide(hers.conflicts()[0], keep="ada")
got["keep"] = tree(hers, "keep") == before
got["named"] = {it.path for it in decided.removed + decided.dropped} == {f"keep/{it}" for it in [*"abcd", "new"]}
hers.undo(decided.op)
got["undone"] = tree(hers, "keep") == held and len(hers.conflicts()) == 1

hers, before, landed = scene("two", contested="ab")
for conflict in hers.conflicts():
    hers.decide(conflict, drop=True)
got["in turn"] = tree(hers, "two") == before and not hers.conflicts()

hers, before, landed = scene("built")
hers.land(hers.read("built/b").write("bob, and more\n"), message="Build on it")
held = tree(hers, "built")
try:
    got["refused"] = not hers.decide(hers.conflicts()[0], drop=True).saved
except ogv.Error as error:
    got["refused"] = error.code == "ambiguous" and tree(hers, "built") == held
hers.conflicts() and hers.decide(hers.conflicts()[0], content="ada\n")
got["way out"] = tree(hers, "built") == held and not hers.conflicts()

hers, before, landed = scene("rebase", on_main=True)
held = tree(hers, "rebase")
try:
    got["main"] = not hers.decide(hers.conflicts()[0], drop=True).saved
except ogv.Error as error:
    got["main"] = error.code == "ambiguous" and tree(hers, "rebase") == held
verdict(all(got.values()), got)
