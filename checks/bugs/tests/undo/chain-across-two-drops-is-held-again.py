"""B has three held changes, each built on the last. Two drops close their two conflicts, and both drops are undone.
Right: the third change's line B9 is held again. CONTROL=1: it is listed with the second change, not the first."""

from story import *

A, B, D = start("ABD")
for n in range(20):  # Ids decide which of the two conflicts lists the third change.
    f, g = files(**{f"f{n}": "a b c d e", f"g{n}": "a b c d e"})
    A.put(g, "a A c d e")
    now = {"f": f, "g": g}
    for step in (
        {"f": "a b B3 B4 d e", "g": "a B1 c d e"},
        {"f": "a b B6 B4 d e", "g": "a B2 c d e"},
        {"f": "a b B6 B9 e"},
    ):
        change = B.repo.sign(*(now[k].write(lines(words)) for k, words in step.items()), message="Edit")
        B.repo.latest()
        B.repo.send(change)
        now |= {k: change.applied_to(now[k]) for k in step}
    naming = lambda word: next(
        it
        for it in conflicts()
        if any(word in (side.text or "").split() for each in it.contenders for side in each.sides)
    )
    if naming("B9").id == naming("B2" if os.environ.get("CONTROL") else "B1").id:
        break
    while conflicts():
        D.decide("--drop", conflict=conflicts()[0])
scene(len(conflicts()) == 2 and "B9" in held())
drops = [D.decide("--drop", conflict=naming(word)) for word in ("B2", "B1")]
said = [D.undo(drop)["said"] for drop in reversed(drops)]
verdict("B9" in held(), said)
