"""A copy lands the line `x`, is held, merges, lands again and is held again. The withdrawal of its first land is undone.
Both conflicts are decided with `--tool`, by `git merge-file --union --diff3`.
Wrong: `x` is in the file twice, and nothing is said. Right: it is there once (conflicts.md, rule 3). CONTROL=1 gives `--all`."""

from story import *

B, D, Y = start("BDY")
files(f="1 2 3")
copy = ROOT / "copy"
lab.cli("clone", os.environ["OGV_URL"], copy, "--key", Y.key)
for n, (theirs, own) in enumerate([("a", "x"), ("a a2", "a x y")]):
    n and lab.cli("sync", "--merge", cwd=copy)
    put(copy / "f", lines(f"1 {own} 2 3"))
    B.put("f", f"1 {theirs} 2 3")
    lab.cli("land", "-m", "Try", cwd=copy)
D.undo(next(it for it in admin().log(author="Y") if it.message.startswith("Withdraw")).op)
scene(held().count("x") == 2)
how = (
    ["--all"]
    if CONTROL
    else ["--tool", 'git merge-file -p --union --diff3 "$OURS" "$BASE" "$THEIRS" >"$MERGED"']
)
for _ in range(4):
    conflicts() and D.run("decide", conflicts()[0].id, *how, "--at", admin().latest())
verdict(text("f").split().count("x") == 1)
