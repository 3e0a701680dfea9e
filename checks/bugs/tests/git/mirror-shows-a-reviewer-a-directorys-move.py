"""Bea's branch moves a directory in a protected path, where main gains a file only later. Ada approves the commit that she has
fetched from the mirror.
Wrong: that only adds a file, and the merge takes main's out of the rule's paths. Right: the commit names the move. CONTROL=1: Bea
moves her file, and not its directory."""

from pushing import *

ada = start({"src/app": "app\n"})
cli("protect", "src")
bea, bob = (ogv.connect(key=new_key(name)) for name in ("bea", "bob"))
bea.start_branch("demo")
hers = bea.on("demo")
hers.land(ogv.create("src/checks/demo", "demo\n"), message="Add an example")
move = hers.read("src/checks/demo").move("examples/demo") if CONTROL else ogv.move_directory("src/checks", "examples")
hers.land(move, message="Tidy")

export("--open-branches")["not_exported"] and verdict(True, "the branch is not exported")
review = Clone("review")
review("fetch", "-q", "origin", "branches/demo")
shown = review("show", "--summary", "--patch", "FETCH_HEAD")
cli("approve", "demo", "--state", review("log", "-1", "--format=%(trailers:key=Ogv-State,valueonly)", "FETCH_HEAD"))

bob.start_branch("auth")
bob.on("auth").land(ogv.create("src/checks/auth", "deny\n"), message="Check access")
cli("approve", "auth"), cli("submit", "auth", who="bob")
status = run("submit", "demo", who="bea")[0]
verdict("src/checks/auth" in tree(ada) or "src/checks" in shown, f"submit gave {status}; main has", list(tree(ada)), shown)
