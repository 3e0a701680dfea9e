# Input: Y's land is held. Y merges, adds a line, and lands again, and that is held too. The first comes back, by a late decision or by
# an undo of its withdrawal. Both are kept, in either order or at once. The second has Y's line in the same place, or in another.
# Right: each of Y's lines is there once. An equal line of a held edit that the second land does not replace is a line of its own.
import itertools

from story import *

B, D, Y = start("BDY")
wrong = {}


def waiting(path, word):
    """The held contenders in a file that have this word, each with its conflict."""
    found = ((it, each) for it in admin().conflicts(path) for each in it.contenders if not each.in_tree)
    return [(it, each) for it, each in found if any(word in (side.text or "").split() for side in each.sides)]


def keep_the_rest(path):
    for _ in range(4):
        for conflict in admin().conflicts(path)[:1]:
            D.decide("--all", conflict=conflict)


cases = itertools.product(
    ("late", "undo"), ("here", "there"), ("first", "second", "all", "bot"), ("one", "two")
)
for back, place, order, width in cases:
    case = f"{back}-{place}-{order}-{width}"
    f, g, copy = f"{case}/f", f"{case}/g", ROOT / case
    files(**{f: "1 2 3 4 5 6 7", g: "g"})
    lab.cli("clone", os.environ["OGV_URL"], copy, "--only", case, "--key", Y.key)
    B.put(f, "1 a 2 3 4 5 6 7")
    put(copy / f, lines("1 x old 2 3 4 5 6 7"))
    put(copy / g, lines("g" if width == "one" else "g y"))
    lab.cli("land", "-m", "First", cwd=copy)
    late = D.draft_decision(admin().conflicts(f)[0], all=True)
    lab.cli("sync", "--merge", cwd=copy)
    put(copy / f, lines("1 a x new more 2 3 4 5 6 7" if place == "here" else "1 a 2 3 4 5 x new more 6 7"))
    B.put(f, "1 b 2 3 4 5 c 6 7")
    scene(lab.cli("land", "-m", "Second", cwd=copy)["held"])
    withdrawal = next(it for it in admin().log(author="Y") if it.message.startswith("Withdraw"))
    D.post(late) if back == "late" else D.undo(withdrawal.op)
    # Nodes withdraw a late decision on a change to two files.
    is_back = (back, width) != ("late", "two")
    scene(waiting(f, "new") and bool(waiting(f, "old")) == is_back)
    if order == "bot":
        D.run("resolve", "--once", f"{case}/*=all")
        # A bot drops a lost decision that only added lines.
        is_back &= back == "undo"
    elif order != "all":
        for conflict, _ in waiting(f, "old" if order == "first" else "new")[:1]:
            D.decide("--all", conflict=conflict)
    keep_the_rest(f)
    got = f"{text(f)} {text(g)}".split()
    if [got.count(it) for it in ("x", "old", "new", "more", "y")] != [1, is_back, 1, 1, width == "two"]:
        wrong[case] = " ".join(got)

f, g = files(f="1 2 3", g="1 2 3")
lab.cli("clone", os.environ["OGV_URL"], copy := ROOT / "apart", "--key", Y.key)
B.put(f, "1 a 2 3")
put(copy / "f", lines("1 x 2 3")), put(copy / "g", lines("x 1 2 3"))
lab.cli("land", "-m", "First", "--each-file", cwd=copy)
lab.cli("sync", "--merge", cwd=copy)
put(copy / "f", lines("1 a x 2 3")), put(copy / "g", lines("x 1 2 3 x"))
B.put("g", "x 1 2 3 b")
scene(lab.cli("land", "-m", "Second", cwd=copy)["held"])
keep_the_rest("g")
if text("g").count("x") != 2:
    wrong["apart"] = text("g")
verdict(not wrong, wrong)
