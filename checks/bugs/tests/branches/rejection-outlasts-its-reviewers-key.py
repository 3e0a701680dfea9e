"""A reviewing agent, whose key expires, rejects Ada's branch in a protected path. Cat approves it, and a submit is refused.
Then the agent's key runs out. Nobody has revoked it, the branch has not changed, and the agent has not approved.
Wrong: the rejection stops counting, and the branch is merged. Right: it blocks the branch until that changes.
With CONTROL=1 the key lasts for 8 hours."""

# Known issue: A rejection stops counting when the reviewer's key expires, so the unchanged branch can be merged. [security]

from clusterlab import *

c = Cluster(*ONE).as_default()
ada, bob, cat = (c.client(name) for name in ("ada", "bob", "cat"))
ada.land(ogv.create("src/app", "app\n"), message="Start")
cli("protect", "src")
ada.start_branch("cleanup")
ada.on("cleanup").land(ogv.create("src/migrate", "drop table users\n"), message="Clean up")
cli("approve", "cleanup", who="cat")
new_key("warden", "--agent", "--expires", "8h" if CONTROL else "5s", who="bob")
cli("reject", "cleanup", "-m", "It drops the users", who="warden")
run("submit", "cleanup", who="ada")[0] or unset("the rejection never counted")

CONTROL or until(lambda: run("ls", who="warden")[0], 30, 0.5) or unset("the key did not expire")
shown = execute("branch", "cleanup").stdout
status, said = run("submit", "cleanup", who="ada")
verdict("src/migrate" not in tree(ada), shown, "submit exits with", status, tree(ada))
