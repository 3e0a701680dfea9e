"""`cluster add --nodes 3`, interrupted and run again as the manual says, adds three nodes.

A node of a local cluster is paused, so that the command takes a while. It gets Ctrl-C once it has started its new nodes, while it
waits for them. The paused node wakes, and the same command is run again.

Wrong: the cluster has nine nodes. The first three new ones were never seated, and the second three have seats, so that they can
never be removed.
Right: it has six.
CONTROL=1 runs the command once, to its end.
"""

# Known issue: Running an interrupted `cluster add --nodes 3` again can add six nodes in total instead of three. [broken promise]

from clusterlab import *

c = Cluster()
if not CONTROL:
    c.signal(signal.SIGSTOP, "north-1")
    adding = spawn(OGV, "cluster", "add", c.dir, "--nodes", "3", stdout=subprocess.DEVNULL)
    are_started = lambda: len(list(Path(c.dir).glob("nodes/*/data"))) == 6
    until(are_started, 60, 0.002) or unset("it started no nodes")
    adding.send_signal(signal.SIGINT)
    adding.wait() or unset("it had ended")
    c.signal(signal.SIGCONT, "north-1")
cli("cluster", "add", c.dir, "--nodes", "3")
groups = {name: node["group"] for name, node in c.status().items()}
verdict(len(groups) == 6, groups)
