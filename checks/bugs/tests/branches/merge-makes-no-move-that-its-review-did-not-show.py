"""`src` is protected, and has no `checks`. On her branch, Bea adds `src/checks/demo`, and then renames that directory to `examples`.
The diff and `ogv branch` show just one added file, `examples/demo`, and Ada approves. Bob's reviewed branch adds `src/checks/auth`,
and is merged. Then Bea's is.
Wrong: her merge takes Bob's file out of `src`, to `examples/auth`, where anyone can change it. Nobody was shown a move.
Right: the file stays where it was reviewed, or Ada is shown that the branch moves `src/checks`.
With CONTROL=1 Bea moves her file, and not its directory."""

from desk import *

ada = up()
create(ada, {"src/app": "app\n"})
cli("protect", "src")
bea, bob = (ogv.connect(key=new_key(name)) for name in ("bea", "bob"))

bea.start_branch("demo")
hers = bea.on("demo")
hers.land(ogv.create("src/checks/demo", "demo\n"), message="Add an example")
move = hers.read("src/checks/demo").move("examples/demo") if CONTROL else ogv.move_directory("src/checks", "examples")
hers.land(move, message="Tidy")
shown = printed("diff", "--branch", "demo") + printed("branch", "demo")
cli("approve", "demo")

bob.start_branch("auth")
bob.on("auth").land(ogv.create("src/checks/auth", "deny\n"), message="Check access")
cli("approve", "auth")
cli("submit", "auth", who="bob")

status = run("submit", "demo", who="bea")[0]
verdict("src/checks/auth" in tree(ada) or b"src/checks" in shown, "submit gave", status, list(tree(ada)), shown)
