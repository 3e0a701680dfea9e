# Input: three seats and a leaf. Over time each seat is moved with `cluster replace`, one at a time. Then the leaf's machine
#   is lost, and the admin follows "One machine": same address, so the folder is copied from DIR/nodes.
# Without the fix: that folder still has the first layout, so the leaf dials only dead addresses. The others reach it (status shows
#   it), but nobody gives it the layout. It is `starting` for ever, and its shards are never moved, as it answers.
# Right: it becomes ready.

from clusterlab import *


def install(name):
    """A new machine, with a copy of the node's folder."""
    if name in nodes:
        nodes[name].kill(), nodes[name].wait(), shutil.rmtree(f"{ROOT}/{name}")
    shutil.copytree(f"{ROOT}/cluster/nodes/{name}", f"{ROOT}/{name}")
    name in nodes or call_disks_new(f"{ROOT}/{name}")
    nodes[name] = spawn(OGV, "node", f"{ROOT}/{name}", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def states():
    status, answer = run("cluster", "status", "cluster", "--timeout", "2")
    return (
        {} if status else {node["name"]: (node["health"], node["layout_version"]) for node in answer["nodes"]}
    )


def all_ready():
    return [health for health, _ in states().values()] == ["ready"] * 4


names, nodes = ["east-1", "west-1", "north-1", "east-2"], {}
put(f"{ROOT}/hosts", "".join(f"{name} {name[:-2]} {address()}\n" for name in names))
cli("cluster", "plan", "hosts", "--name", "admin")
for name in names:
    install(name)
until(all_ready, 30) or unset("the cluster did not start")
for name in names[: 2 if CONTROL else 3]:
    let_seats_meet()
    nodes[name].kill(), nodes[name].wait()
    cli("cluster", "replace", "cluster", name, address())
    install(name)
    until(all_ready, 30) or unset(f"{name} did not come back")
install("east-2")
verdict(until(all_ready, 40, 0.5), states())
