"""`cluster add --nodes N` adds nodes, although an earlier one was interrupted and then finished by hand.

`cluster add --nodes 1` gets Ctrl-C while it waits, as a node is paused. The admin runs `cluster up` and `cluster rebalance`,
and all four nodes are ready and serve their shares. Later the admin runs `cluster add --nodes 2`.

Wrong: the first command's mark is still in its node's folder. So this one adds nothing, and exits with 0.
Right: the cluster has six nodes.
CONTROL=1 does not interrupt the first command.
"""

from clusterlab import *

c = Cluster()
if CONTROL:
    cli("cluster", "add", c.dir, "--nodes", "1")
else:
    c.signal(signal.SIGSTOP, "north-1")
    adding = spawn(OGV, "cluster", "add", c.dir, "--nodes", "1", stdout=subprocess.DEVNULL)
    until(lambda: len(list(Path(c.dir).glob("nodes/*/node.log"))) == 4, 60, 0.002) or unset(
        "it started no node"
    )
    adding.send_signal(signal.SIGINT)
    adding.wait() or unset("it had ended")
    c.signal(signal.SIGCONT, "north-1")
c.up()
cli("cluster", "rebalance", c.dir)
until(lambda: len(c.nodes) == 4 and c.is_ready(), 60) or unset("four nodes did not get ready")
status, _ = c.admin("add", "--nodes", "2")
nodes = sorted(until(c.status, 60))
verdict(len(nodes) == 6, f"it exited with {status}, and the nodes are {nodes}")
