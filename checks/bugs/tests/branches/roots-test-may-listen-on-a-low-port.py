"""The queue runs as root, with a key file. Its test starts a server on port 80, as root may. A sound branch is approved.

Wrong: the test runs in a user namespace, where root has no power over the machine's network. It fails on every branch, with
"Permission denied", and nothing is merged. `docs/queue.md` rules out only `sudo` and mounts.
Right: the branch is merged.
CONTROL=1 listens on port 8080.
"""

# Needs root: it listens on port 80.

from clusterlab import *

c = Cluster(*ONE).as_default()
ada, bob, ci = (c.client(name) for name in ("ada", "bob", "ci"))
ada.land(ogv.create("src/app", "app\n"), message="Start")
cli("protect", "src", "--test", "unit", "--tester", "ci")
ada.start_branch("fix"), ada.on("fix").land(ogv.create("src/new", "line\n"), message="Fix")
cli("approve", "fix", who="bob")
address = "127.0.0.1", 8080 if CONTROL else 80
test = sys.executable, "-c", f"import socket, sys; sys.tracebacklimit = 0; socket.create_server({address})"
subprocess.run(test, check=False).returncode and unset("the test fails by itself")
answer = run("queue", "--once", "--as", "unit", "--key", ROOT / "ci.key", "--", *test)
verdict("src/new" in tree(ada), answer)
