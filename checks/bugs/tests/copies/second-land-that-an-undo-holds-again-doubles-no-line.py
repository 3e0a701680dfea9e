# Input: Y's land of one file or two is held. Y merges and lands again, and that is held too, while a decision keeps all of the first.
# The second is kept as well. That is undone, and the undo's copy of it is kept. It is played twice over.
# Right: each of Y's lines is there once.
import itertools

from story import *

B, D, Y = start("BDY")
wrong = {}


def keep_all(case):
    """Gives the decisions, the newest first."""
    ops = []
    while found := admin().conflicts(case):
        ops.insert(0, D.decide("--all", conflict=found[0]))
    return ops


for first, place, width, rival in itertools.product(
    ("late", "undo"), ("here", "there"), ("one", "two"), ("f", "both")
):
    case = f"{first}-{place}-{width}-{rival}"
    f, g, copy = f"{case}/f", f"{case}/g", ROOT / case
    files(**{f: "1 2 3 4 5 6 7", g: "g"})
    lab.cli("clone", os.environ["OGV_URL"], copy, "--only", case, "--key", Y.key)
    B.put(f, "1 a 2 3 4 5 6 7")
    put(copy / f, lines("1 x old 2 3 4 5 6 7"))
    put(copy / g, lines("g" if width == "one" else "y z g"))
    scene(lab.cli("land", "-m", "First", cwd=copy)["held"])
    late = D.draft_decision(admin().conflicts(f)[0], all=True)
    lab.cli("sync", "--merge", cwd=copy)
    put(copy / f, lines("1 a x old new 2 3 4 5 6 7" if place == "here" else "1 a 2 3 4 5 x old new 6 7"))
    B.put(f, text(f).replace("a", "b").replace("5", "5 c"))
    rival == "both" and B.put(g, f"h {text(g)}")
    scene(lab.cli("land", "-m", "Second", cwd=copy)["held"])
    first == "late" and D.post(late)
    if first == "undo":
        D.undo(next(it for it in admin().log(author="Y") if it.message.startswith("Withdraw")).op)
    for turn in range(3):
        ops = keep_all(case)
        got = f"{text(f)} {text(g)}".split()
        if [got.count(it) for it in ("x", "old", "new", "y", "z")] != [1, 1, 1, *[width == "two"] * 2]:
            wrong.setdefault(case, (turn, " ".join(got)))
        if turn < 2 and ops:
            D.undo(ops[0])
            scene(admin().conflicts(case))
verdict(not wrong, wrong)
