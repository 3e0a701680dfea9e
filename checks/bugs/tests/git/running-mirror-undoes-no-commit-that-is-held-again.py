"""A mirror runs. A commit of Git's clashes and is held. Someone keeps it, and undoes that decision, so it is held again.
Git merges the mirror, as git.md advises, and that is imported.
Wrong: the mirror wrote a commit that descends from the held one and lacks its change. Git's merge silently takes out both its
lines, even the one that nobody contested, and the import then closes the conflict. The lines are nowhere, and nobody dropped them.
Right: an export "never descends from a commit whose change is held", so they are in Git, in the tree, or in an open conflict.
`CONTROL=1` stops the mirror before the undo, and tries a plain export, which is refused."""

from single import *

serve()
repo, G = ogv.connect(), ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)
write(G, {"f": numbers(9)})
git(G, "add", "-A"), git(G, "commit", "-qm", "Start")
cli("git", "import", G), repo.latest()
repo.land(repo.read("f").replace("<0>", "ada"), message="Ada")
mirror = start([OGV, "git", "export", G, "--follow"], stdout=subprocess.PIPE)
mirror.stdout.readline() or unset("the mirror did not start")

write(G, {"f": numbers(9).replace("<0>", "gil") + "uncontested\n"})
git(G, "commit", "-qam", "Gil")
cli("git", "import", G), repo.latest()
kept = repo.decide(repo.conflicts()[0], keep="Gil")
until(lambda: "gil" in git(G, "show", "ogv:f"), 60) or unset("the mirror lacks the decision")
if CONTROL:
    mirror.terminate(), mirror.wait()
repo.undo(kept.op)
repo.conflicts() or unset("the commit is not held again")
if CONTROL:
    run("git", "export", G)
until(lambda: mirror.poll() is not None or "ada" in git(G, "show", "ogv:f"), 20)

git(G, "merge", "--no-ff", "-m", "Merge the mirror", "ogv")
cli("git", "import", G), repo.latest()
gits, ours, waiting = git(G, "show", "main:f").split(), repo.read("f").text.split(), repo.conflicts()
verdict("uncontested" in gits + ours or bool(waiting), f"Git has {gits}, ogv {ours}, conflicts {waiting}")
