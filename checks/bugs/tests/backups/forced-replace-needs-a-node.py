# Input: `cluster add` and `cluster rebalance`, which seats the new nodes and leaves DIR's layout as it was. Every machine then loses
# power, and one never returns. The admin runs `cluster replace --force` before starting the others.
# Without the fix: it reaches no node, ends with status 0, and writes into DIR a far newer version of the old layout, without the new group.
# No node takes that, the new machine never joins, and running it again with the others up is refused for good.
# Right: it fails and changes nothing, or the second run mends it.
from storelab import *

cluster = Cluster()
cluster.add("east-2", "west-2", "north-2")
cluster.wait_ready() or unset("the new nodes did not start")
cli("cluster", "rebalance", cluster.dir)
cluster.client("ada").land(ogv.create("f", "work\n"), message="add")
cluster.kill(*cluster.names)
shutil.rmtree(cluster.data("east-1"))
(cluster.port["east-1"],) = free_ports(1)
replace = lambda: cluster.admin("replace", "east-1", f"127.0.0.1:{cluster.port['east-1']}", "--force")
if not CONTROL:
    say("with no node up:", replace()[0])
cluster.start(*cluster.names[1:])
until(lambda: all(cluster.health(it) in ("ready", "recovering") for it in cluster.names[1:]), 30) or unset(
    "no start"
)
say("with the others up:", replace())
cluster.start("east-1")
is_ready = cluster.wait_ready(seconds=30)
say(
    "status:",
    cluster.admin("status", "--timeout", "3")[0],
    "rebalance:",
    cluster.admin("rebalance", "--timeout", "3"),
)
verdict(is_ready, {it: cluster.health(it) for it in cluster.names})
