# Known issue: If an undo is merged through a branch, a mirror credits its commit to whoever first wrote the lines. `ogv log` has the right author. [wrong answer]
"""Wrong answer: the mirror makes somebody who did nothing the author of a commit, if an undo is merged through a branch.

In a protected path every undo goes that way. The commit's author is whoever first wrote most of the lines that come back, who may
be an imported author with no key. `git log` then says that this person reverted the change today, and `git blame` gives them all of
its lines, also an agent's. On a real project, the undo of a reformat gave a maintainer thousands of others' lines, and `git blame`
differed from `ogv blame` on 14% of the tree. The same undo on main is by the one who made it.

Promise (docs/git.md, "A live mirror"): "a commit for each change, with its author". Only "a branch with several authors" goes to
whoever wrote most of the new lines. `ogv branch` lists one author for this branch.

Steps: Eve writes a file, Bob rewrites it, and Ada undoes that on a branch and submits it. CONTROL=1 has her undo it on main.

Cause: `share` (git/src/export/merges.rs) takes a merge's authors from the credits of its new lines, and restored lines keep theirs."""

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
