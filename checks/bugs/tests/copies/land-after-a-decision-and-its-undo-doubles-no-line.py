# Input: Y's land of a file and a list is held, and Y merges. Somebody keeps it and undoes that, or drops it. Y merges again and lands,
# just after or before the first land is held again and kept. All that is open is kept, by keeping all or by hand.
# Right: each of Y's lines is there once. A land whose lines are in the tree by then is refused, and a merge leaves nothing of it.
import itertools

from story import *

B, D, Y = start("BDY")
files(**{".ogvrules": "*/list=all"})
wrong = {}

ends = ("before", "here", "all"), ("after", "here", "all"), ("after", "here", "hand"), ("after", "there", "all")
for first, (order, place, way) in itertools.product(("--all", "--drop"), ends):
    case = f"{first[2:]}-{order}-{place}-{way}"
    f, entries, copy = f"{case}/f", f"{case}/list", ROOT / case
    files(**{f: "1 2 3 4", entries: "e"})
    lab.cli("clone", os.environ["OGV_URL"], copy, "--only", case, "--key", Y.key)
    B.put(f, "1 a 2 3 4")
    put(copy / f, lines("1 x 2 3 4")), put(copy / entries, lines("e y"))
    scene(lab.cli("land", "-m", "First", cwd=copy)["held"])
    lab.cli("sync", "--merge", cwd=copy)
    put(copy / f, lines("1 a x 2 3 4"))
    decision = D.decide(first, conflict=admin().conflicts(f)[0])
    first == "--all" and D.undo(decision)
    lab.cli("sync", "--merge", cwd=copy)
    scene("x" in (copy / f).read_text())
    first == "--drop" and D.undo(decision)
    put(copy / f, lines("1 a x 2 3 4" if place == "here" else "1 a 2 3 x 4"))
    if order == "before":
        D.decide("--all", conflict=admin().conflicts(f)[0])
        if "sync --merge" not in execute("land", "-m", "Second", cwd=copy).stderr:
            wrong[case] = "it has landed"
        lab.cli("sync", "--merge", cwd=copy)
    lab.cli("land", "-m", "Second", cwd=copy)
    while found := admin().conflicts(case):
        if way == "hand" and found[0].path == f:
            D.merge("1 a x 2 3 4", conflict=found[0])
        else:
            D.decide("--all", conflict=found[0])
    if (got := (text(f).count("x"), text(entries).count("y"))) != (1, 1):
        wrong[case] = got
verdict(not wrong, wrong)
