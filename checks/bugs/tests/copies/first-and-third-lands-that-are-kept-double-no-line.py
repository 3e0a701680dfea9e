"""A copy lands the line `x`, and is held. It merges and lands again twice, and is held each time, as the file is busy.
The withdrawal of its first land is undone. All is kept, first in that land's conflict and then in the last one's.
Wrong: `x` is in the file twice, and nothing is said. Right: it is there once (conflicts.md, rule 3).
CONTROL=1: the copy lands again only once."""

# Known issue: After three held lands of one line, restoring the first and keeping all in both conflicts silently duplicates that line. [wrong answer]

from story import *

B, D, Y = start("BDY")
files(f="1 2 3")
copy = ROOT / "copy"
lab.cli("clone", os.environ["OGV_URL"], copy, "--key", Y.key)
steps = [("a", "x"), ("a a2", "a x y"), ("a a2 a3", "a a2 x y w")]
for n, (theirs, own) in enumerate(steps[: 2 if CONTROL else 3]):
    n and lab.cli("sync", "--merge", cwd=copy)
    put(copy / "f", lines(f"1 {own} 2 3"))
    B.put("f", f"1 {theirs} 2 3")
    lab.cli("land", "-m", "Try", cwd=copy)
D.undo([it for it in admin().log(author="Y") if it.message.startswith("Withdraw")][-1].op)
scene(held().count("x") == 2)
is_last = lambda it: any("y" in side.text for each in it.contenders for side in each.sides)
for _ in range(4):
    conflicts() and D.decide("--all", conflict=min(conflicts(), key=is_last))
verdict(text("f").split().count("x") == 1)
