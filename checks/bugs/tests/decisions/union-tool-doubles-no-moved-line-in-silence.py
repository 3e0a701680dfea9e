"""A moves the line `p` down, and B adds a line below its old place. It is decided with `git merge-file --union --diff3`.
Wrong: `p` is in the file twice, and the result does not say so (conflicts.md, rules 3 and 5).
Right: it is there once, or the decision is refused or names it. CONTROL=1 gives `--all`."""

from story import *

A, B, C = start("ABC")
[f] = files(f="1 p q r 2")
A.put(f, "1 q r p 2"), B.put(f, "1 p b q r 2")
how = (
    ["--all"]
    if CONTROL
    else ["--tool", 'git merge-file -p --union --diff3 "$OURS" "$BASE" "$THEIRS" >"$MERGED"']
)
result = C.run("decide", only_conflict().id, *how, "--at", admin().latest())
verdict(text("f").split().count("p") == 1 or result.get("left"), result.get("left"))
