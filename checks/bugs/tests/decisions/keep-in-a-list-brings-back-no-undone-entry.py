"""C adds an entry to a list, and undoes it. A rewrites a line near it, before or after that undo. B has seen none of this, and
rewrites the same line. B's edit is held, and kept.
Wrong: B's side shows the entry, or the keep brings it back. Right: it stays undone."""

import itertools

from story import *

A, B, C = start("ABC")
admin().land(ogv.create(".ogvrules", "f*=all\n"), message="Rule")
wrong = []
ENTRIES = ["1 entry 2 3 4", "1 2 entry 3 4", "1 2 3 entry 4"]
for number, case in enumerate(itertools.product(ENTRIES, ["1 b 3 4", "1 b 4"], ["eua", "eau", "aeu"])):
    (entry, own, order), [f] = case, files(**{f"f{number}": "1 2 3 4"})
    for step in order:
        if step == "e":
            op = C.put(f, entry)
        elif step == "u":
            scene(not C.undo(op)["said"])
        else:
            A.land(read(f.path).replace("2", "a"))
    b = B.put(f, own)
    shown = [(it.author, side.base, side.text) for it in only_conflict().contenders for side in it.sides]
    is_shown = "entry" in held()
    C.decide("--keep", b)
    if is_shown or text(f.path) != own:
        wrong.append((case, shown, text(f.path)))
lab.verdict(not wrong, *(f"\n{it}" for it in wrong))
