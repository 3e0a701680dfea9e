"""A's change adds `bad` to two files. B deletes the first, and D's stale move of it, or stale edit, is held. A is undone, and D's side is kept.
Wrong: the file is back with `bad`, which the other file lacks. So half of an undone change is in the tree, and the keep says nothing.
Right: `bad` is in both files or in neither. CONTROL=1: an undo of the delete restores the file, and D's side is kept after that."""

# Known issue: Restoring a deleted file by keeping a held edit or move silently brings back lines that were undone after its deletion. [wrong answer]

from story import *

A, B, C, D = start("ABCD")
wrong = []
for case in ("move", "edit"):
    f, g = files(**{f"{case}/f": "1 2 3", f"{case}/g": "1"})
    a = A.land(f.write(lines("1 bad 2 3")), g.append("bad\n"))
    f = read(f.path)
    delete = B.land(f.delete())
    d = D.land(f.move(f"{case}/moved") if case == "move" else f.append("d\n"))
    C.run("undo", a)
    CONTROL and C.undo(delete)
    conflicts() and C.decide("--keep", d)
    got = ["bad" in it.text for it in admin().checkout(case)]
    scene(len(got) == 2)
    wrong += [case] * (got[0] != got[1])
verdict(not wrong, wrong)
