"""Ada and Bob each have an agent called `claude`, which ogv tells apart as ada/claude and bob/claude. The rule for `src` names
Cat and the key of Bob's agent as its reviewers. Ada's agent writes a branch. Bob's agent rejects it, and Cat approves it.
Wrong: the rejection is saved and shown, but does not count, and the branch is merged. Right: it is not merged.
With CONTROL=1 Bob's agent has another name."""

# Known issue: A reviewing agent's rejection does not count if the branch's author is someone else's agent with the same name. [security]

from clusterlab import *

c = Cluster(*ONE).as_default()
ada, bob, cat = (c.client(name) for name in ("ada", "bob", "cat"))
ada.land(ogv.create("src/app", "app\n"), message="Start")
cli("key", "new", ROOT / "guard.key", "--agent", "--name", "warden" if CONTROL else "claude", who="bob")
cli("protect", "src", "--reviewer", "cat", "--reviewer", json.loads(get(ROOT / "guard.key"))["public"])
status, said = run("key", "new", ROOT / "writer.key", "--agent", "--name", "claude", who="ada")
if status:
    verdict(not said["error"]["retryable"], "the name is refused:", said)

writer = ogv.connect(c.url(), key=ROOT / "writer.key")
writer.start_branch("cleanup")
writer.on("cleanup").land(ogv.create("src/migrate", "drop table users\n"), message="Clean up")
cli("reject", "cleanup", "-m", "It drops the users", who="guard")
cli("approve", "cleanup", who="cat")
shown = execute("branch", "cleanup").stdout
status, said = run("submit", "cleanup", who="writer")
verdict("src/migrate" not in tree(ada), shown, "submit exits with", status, tree(ada))
