"""The queue merges two branches together. The `Ogv-Op` of the mirror's commit of one is picked onto a release line.
Wrong: that gets both. Right: it gets only that one. CONTROL=1 lets the queue merge them one after the other."""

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
