"""Input: regional placement, and a cut. East moves `src` to `lib`, and a working copy in the west lands `src/new`. After the heal
that waits. It is kept, before or after the copy has synced or edited it, or the copy moves it by hand.
Right: the tree and the copy have it once, in `lib`, with its last text, and no conflict is left."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
ways = ["kept", "synced", "merged", "left", "edited", "moved"]
c.fill({f"{way}/src/{name}": f"{way} {name}\n" for way in ways for name in "ab"})
eve, wes = c.client("eve"), c.client("wes", "west-1")
until_healed(eve, wes)
for way in ways:
    cli("clone", c.url("west-1"), ROOT / way, "--key", c.known_key("wes"))
c.admin("cut", "west")
until_apart(eve, wes)
for way in ways:
    eve.land(ogv.move_directory(f"{way}/src", f"{way}/lib"), message="Move").held and unset("the move was held")
    put(ROOT / way / way / "src/new", f"{way}\n")
    cli("land", "-m", "Add", cwd=ROOT / way)["held"] and unset("the file was held")
c.admin("heal")
until_healed(eve, wes)
wrong = {}
for way in ways:
    copy, text, said = ROOT / way / way, f"{way}\n", []
    do = lambda *args, copy=copy, said=said: said.append(execute(*args, cwd=copy))
    [it.kind for it in eve.conflicts(way)] == ["path_taken"] or verdict(False, "it does not wait", tree(eve))
    if way in ("edited", "merged", "left"):
        put(copy / "src/new", text := text + "more\n")
    if way in ("synced", "merged", "left"):
        do("sync", *["--merge"] * (way == "merged"))
        "src/new" in said[0].stdout + said[0].stderr or verdict(False, way, "the sync does not name it", said)
    if way == "moved":
        do("mv", "src/new", "lib/new")
    do("land", "-m", "More")
    eve.latest()
    for conflict in eve.conflicts(way):
        eve.decide(conflict, keep_all=True)
    do("sync", "--merge")
    if way == "merged":  # An edit of a file that is out of the tree is set aside.
        (copy / "src/new.yours").replace(copy / "lib/new")
    do("land", "-m", "Nothing"), eve.latest()
    in_tree = {it.path: it.text for it in eve.checkout(way) if it.path.endswith("new")}
    in_copy = {str(it.relative_to(copy.parent)): it.read_text() for it in copy.glob("*/new*")}
    if not in_tree == in_copy == {f"{way}/lib/new": text} or eve.conflicts(way):
        wrong[way] = in_tree, in_copy, [it.stdout + it.stderr for it in said]
verdict(not wrong, wrong)
