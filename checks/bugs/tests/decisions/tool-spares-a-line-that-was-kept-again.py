"""B's held line is kept. An undo of that decision comes late, so it is held, and it holds B's line again. D keeps that line again.
What is left of the undo is then decided with `--tool`, by `git merge-file --union --diff3`.
Wrong: B's line is in neither the tree nor a conflict. Right: it is in one of them. CONTROL=1 gives `--all` in place of the tool."""

from story import *

A, B, D, E = start("ABDE")
[f] = files(f="1 2 3")
A.put(f, "1 a 2 3"), B.put(f, "1 b 2 3")
late = E.draft(undo={"op": D.decide("--all")})
A.put("f", "1 a x b 2 3")
E.post(late)
A.put("f", "1 a b 2 3")
has_b = lambda each: not each.in_tree and any("b" in (side.text or "") for side in each.sides)
for conflict in conflicts():
    any(map(has_b, conflict.contenders)) and D.decide("--all", conflict=conflict)
scene(text("f") == "1 a b 2 3")
how = (
    ["--all"]
    if CONTROL
    else ["--tool", 'git merge-file -p --union --diff3 "$OURS" "$BASE" "$THEIRS" >"$MERGED"']
)
for conflict in conflicts():
    D.run("decide", conflict.id, *how, "--at", admin().latest())
verdict("b" in text("f").split() + held())
