"""Input: B's and C's lines are held. E's merge keeps them in one order. D's comes too late, and has them in another, with a line of its own.
In `g`, E has put B's line at the top instead. `git merge-file --union` then decides. CONTROL=1: D's order is E's.
Right: each line is in the file once, and is its writer's.
"""

from story import *

A, B, C, D, E = start()
UNION = 'git merge-file -p --union "$OURS" "$BASE" "$THEIRS" >"$MERGED"'
for path, winner in (("f", "1 2 3 a b c"), ("g", "b 1 2 3 a c")):
    [file] = files(**{path: "1 2 3"})
    for who in (A, B, C):
        who.put(file, f"1 2 3 {who.name.lower()}")
    late = D.draft_decision(text=lines(f"{winner} d" if CONTROL else "1 2 3 a c b d"))
    E.merge(winner)
    D.post(late)
    scene(text(path) == winner and "d" in held())
    E.decide("--tool", UNION)
once = ["1", "2", "3", "a@A", "b@B", "c@C", "d@D"]
verdict(all(sorted(blame(path).split()) == once for path in "fg"))
