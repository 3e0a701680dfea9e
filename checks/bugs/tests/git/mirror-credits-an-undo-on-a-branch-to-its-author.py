"""Eve writes a file, Bob rewrites it, and Ada undoes that on a branch, which she submits.
Wrong: the mirror's commit is by Eve. Right: it is by Ada. CONTROL=1 has her undo it on main."""

from pushing import *

ada = start({"other": "x\n"})
eve, bob = agent(ada, "eve"), agent(ada, "bob")
spawn(OGV, *EXPORT, "--follow", stdout=subprocess.DEVNULL)
mirror_has = lambda text: until(lambda: git(MIRROR, "grep", "-h", ".", "main").split()[0] == text, 60) or unset(text)
create(eve, {"f": "first\n"})
mirror_has("first"), bob.latest()
change = bob.land(bob.read("f").write("second\n"), message="Rewrite")
mirror_has("second")

if CONTROL:
    cli("undo", change.op)
else:
    cli("branch", "undo"), cli("undo", change.op, "--branch", "undo")
    need(cli("branch", "undo")["authors"] == ["ada"], "the branch should be Ada's alone")
    cli("submit", "undo")
mirror_has("first")
commit = git(MIRROR, "log", "-1", "--no-merges", "--format=%an: %s", "main", "--", "f")
verdict(commit.startswith("ada:"), commit)
