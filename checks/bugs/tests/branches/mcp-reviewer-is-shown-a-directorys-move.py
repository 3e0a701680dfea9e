"""`src` is protected. On her branch, Bea adds `src/checks/demo`, and renames that directory to `examples`. An agent reviews it
through MCP, is shown one added file, and approves. Bob's reviewed branch adds `src/checks/auth`. Both are merged, hers last.
Wrong: her merge takes Bob's file out of `src`, and her reviewer was shown no move.
Right: the file stays, or `branch` shows the move, as `ogv branch` does.
With CONTROL=1 Bea moves her file, and not its directory.
"""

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
mcp = Mcp()
shown = mcp("branch", name="demo")
approval = mcp("review", name="demo", state=bea.branch("demo").state, approve=True, message="Fine")
need(approval.startswith("Approved"), approval)

bob.start_branch("auth")
bob.on("auth").land(ogv.create("src/checks/auth", "deny\n"), message="Check access")
cli("approve", "auth")
cli("submit", "auth", who="bob")
run("submit", "demo", who="bea")
verdict("src/checks/auth" in tree(ada) or "src/checks" in shown, list(tree(ada)), shown)
