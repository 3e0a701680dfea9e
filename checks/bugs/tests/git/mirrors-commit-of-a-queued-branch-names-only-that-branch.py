# Known issue: If a queue merges a batch, each branch's commit in a mirror has the whole batch as its `Ogv-Op`, so picking that takes them all. Take the id from `ogv log PATH`. [wrong answer]
"""Wrong answer: the mirror's commit of one branch of a queue's batch has the whole batch as its `Ogv-Op`.

That trailer is the only link from a commit in Git to ogv. Whoever finds a fix with `git log` or `git blame`, and picks its `Ogv-Op`
for a release, also ships every other branch that was merged with it. `pick` prints only "Landed". An `undo` of it takes them all back.
Each branch of a batch has an id of its own, which `ogv log PATH` shows, and with which `pick` takes just that branch.

Promise (docs/git.md, "A live mirror"): "a commit for each change, with its author, date and message, and the trailers `Ogv-Op`",
and for a queue's batch "A commit for each branch".

Steps: the queue merges the branches `fix` and `feature` together. The `Ogv-Op` of the commit of `fix` is picked onto a release line.
CONTROL=1 lets the queue merge them one after the other.

Cause: `share` (git/src/export/merges.rs) gives the commit of each branch the operations of the whole batch."""

from pushing import *

ada = start({"src/fix": "old\n", "src/feature": "old\n"})
bob = agent(ada, "bob")
cli("tag", "v1"), cli("protect", "src", "--test", "unit")
spawn(OGV, *EXPORT, "--follow", stdout=subprocess.DEVNULL)
for name in ("fix", "feature"):
    bob.latest(), bob.start_branch(name, message=name)
    bob.on(name).land(bob.on(name).read(f"src/{name}").write("new\n"), message=name)
    cli("approve", name)
    if CONTROL or name == "feature":
        cli("queue", "src", "--as", "unit", "--once", "--", "true")
until(lambda: git(MIRROR, "show", "main:src/feature") == "new", 60) or unset("the mirror lacks the merge")

commit = git(MIRROR, "log", "-1", "--no-merges", "--format=%H", "main", "--", "src/fix")
need(git(MIRROR, "show", "--format=", "--name-only", commit) == "src/fix", "the fix has no commit of its own")
op = git(MIRROR, "log", "-1", "--format=%(trailers:key=Ogv-Op,valueonly)", commit)
cli("branch", "release", "--from", "v1")
done = execute("pick", op, "--branch", "release")
release = tree(ada.on("release"))
verdict(release["src/feature"] == "old\n", release, repr(done.stdout + done.stderr))
