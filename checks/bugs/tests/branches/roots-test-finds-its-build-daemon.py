"""A build daemon is started before the queue, as `docs/queue.md` advises. The test asks by `kill -0` whether it runs.
Wrong: that is "not permitted", so every branch fails. Right: the sound branch is merged.
CONTROL=1 looks in `/proc` instead.
"""

# Needs root: only root's tests are kept from signalling.

from clusterlab import *

c = Cluster(*ONE).as_default()
ada, bob, ci = (c.client(name) for name in ("ada", "bob", "ci"))
ada.start_branch("fix"), ada.on("fix").land(ogv.create("new", "line\n"), message="Fix")
cli("approve", "fix", who="bob")
daemon = spawn("sleep", "600").pid
test = "sh", "-c", f"test -d /proc/{daemon}" if CONTROL else f"kill -0 {daemon}"
subprocess.run(test, check=False).returncode and unset("the test fails by itself")
answer = run("queue", "--once", "--as", "unit", "--key", ROOT / "ci.key", "--", *test)
verdict("new" in tree(ada), answer)
