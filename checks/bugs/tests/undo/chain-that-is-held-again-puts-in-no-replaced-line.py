"""B has three held edits: `b2`, then `b4` two lines lower, and then `c` in place of both. They are dropped, the drops are undone, and
all is kept. Ids choose which conflict lists which edit, so it is played in twelve files.
Wrong: a file has `b2` or `b4`, which B had replaced. Right: 1 a c 5. CONTROL=1: they are not dropped first."""

# Known issue: Dropping a series of held edits, undoing the drops and keeping all can bring back lines that their author had replaced. [wrong answer]

from story import *

A, B, C = start("ABC")
has_c = lambda it: any(side.text == "c\n" for each in it.contenders for side in each.sides)
got = []
for n in range(12):
    [f] = files(**{f"f{n}": "1 2 3 4 5"})
    A.put(f, "1 a 5")
    for words in ("1 b2 3 4 5", "1 b2 3 b4 5", "1 c 5"):
        change = B.repo.sign(f.write(lines(words)), message="Edit")
        f = change.applied_to(f)
        B.repo.send(change)
    if not CONTROL:
        for drop in [C.decide("--drop", conflict=conflicts()[0]) for _ in range(3) if conflicts()][::-1]:
            C.undo(drop)
    for _ in range(3):
        conflicts() and C.decide("--all", conflict=max(conflicts(), key=has_c))
    got.append(text(f.path))
lab.verdict(set(got) == {"1 a c 5"}, got)
