# Input: `regional` placement on 6, 3 and 3 machines. The region of six is destroyed. The admin follows "A region, with regional placement".
# Without the fix: `cluster replace` fails with no_majority, for ever: that region has two of the four groups, and group 0.
# Right: the change is made ("losing one region of three blocks no change, with either placement": replication.md).

from clusterlab import *


def all_ready():
    status, answer = run("cluster", "status", "cluster", "--timeout", "2")
    return not status and all(node["health"] == "ready" for node in answer["nodes"])


names = [
    f"{region}-{n + 1}"
    for region, size in (("east", 3 if CONTROL else 6), ("west", 3), ("north", 3))
    for n in range(size)
]
put(f"{ROOT}/hosts", "".join(f"{name} {name[:-2]} {address()}\n" for name in names))
cli("cluster", "plan", "hosts", "--name", "admin", "--placement", "regional")
call_disks_new(*planned_folders())
nodes = {
    name: spawn(
        OGV, "node", f"{ROOT}/cluster/nodes/{name}", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    for name in names
}
until(all_ready, 40) or unset("the cluster did not start")
cli("cluster", "rebalance", "cluster", "--drain", "west-1")  # Every group can vote.
for name in names:
    if name.startswith("east"):
        nodes[name].kill(), nodes[name].wait()
status, answer = run("cluster", "replace", "cluster", "east-1", address(), "--timeout", "20")
verdict(status == 0, f"replace exits {status}: {answer}")
