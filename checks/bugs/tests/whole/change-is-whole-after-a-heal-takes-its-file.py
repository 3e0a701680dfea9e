"""Input: regional placement, and a cut. In each case Ada (east) lands a change to a file and to `CASE.other`. At the heal that file leaves the tree.
  made:   Bob and Ada each create it with a plain one-file land, and then each change it together with another file.
  rival:  Bob creates it so, and changes it with another. Ada creates it in her change.
  freed:  an earlier change of Ada's moved the old file from that path. That change loses to Bob's, so the old file returns.
  later:  Bob deletes the file. Ada changes it, and later edits the same line again, by itself.
Without the fix: no node voids her change. Its edit of the other file stays, for good, and no conflict names that.
Right: each change is in the tree whole, or held whole. CONTROL=1: the same work with no cut. CASES=made,freed picks cases."""

from clusterlab import *

CASES = os.environ.get("CASES", "made,rival,freed,later").split(",")
confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
others = [f"{case}.{end}" for case in CASES for end in ("other", "bobs")]
c.fill(dict.fromkeys([*others, "x", "freed", "later"], "old\n"))
ada, bob = c.client("ada"), c.client("bob", "west-1")
ada.latest(), bob.latest()
if not CONTROL:
    c.admin("cut", "west")
    until_apart(ada, bob)
ada_then = ada.at(ada.latest())


def land(repo, **texts):
    """Writes or creates each file. With no cut, a change may be held or refused, which leaves it whole."""
    try:
        CONTROL and repo.latest()
        paths = {entry.path for entry in repo.ls()}
        texts = {path.replace("_", "."): f"{text}\n" for path, text in texts.items()}
        edits = [repo.read(p).write(t) if p in paths else ogv.create(p, t) for p, t in texts.items()]
        if repo.land(*edits, message="work").held and not CONTROL:
            unset(f"{texts} was held during the cut")
    except ogv.Error:
        if not CONTROL:
            raise


if "made" in CASES:
    land(bob, made="bob 1"), land(ada, made="ada 1")
    land(bob, made="bob", made_bobs="bob"), land(ada, made="ada", made_other="ada")
if "rival" in CASES:
    land(bob, rival="bob 1"), land(bob, rival="bob", rival_bobs="bob")
    land(ada, rival="ada", rival_other="ada")
if "freed" in CASES:
    land(bob, x="bob", freed_bobs="bob")
    ada.land(ada_then.read("x").write("ada\n"), ada_then.read("freed").move("moved"), message="move")
    land(ada, freed="ada", freed_other="ada")
if "later" in CASES:
    bob.land(bob.read("later").delete(), message="delete")
    land(ada, later="ada 1", later_other="ada"), land(ada, later="ada")
c.admin("heal")
until_healed(ada)


def split():
    now = tree(ada)
    return [case for case in CASES if (now.get(case) == "ada\n") != (now[f"{case}.other"] == "ada\n")]


until(lambda: not split(), 20, 0.5)
verdict(not split(), f"split: {split()}; {tree(ada)}, conflicts {listed(ada)}")
