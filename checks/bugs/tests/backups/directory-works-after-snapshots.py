# Input: all machines are put back from snapshots, folder and data, taken before a `cluster remove` ("Several disks of one group, or snapshots").
#   The cluster is ready. Later one machine is lost, and the admin runs `cluster replace`.
# Without the fix: "the URL and the directory disagree: a new layout must be no older", for good. So say `add` and `remove`. No way on is named.
# Right: the machine can be replaced.

from clusterlab import *


def start_all():
    nodes = {
        name: spawn(
            OGV, "node", f"{ROOT}/machines/{name}", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        for name in names
    }
    states = lambda: [
        node["health"] for node in run("cluster", "status", "cluster", "--timeout", "2")[1].get("nodes", [])
    ]
    until(lambda: states() == ["ready"] * 4, 30) or unset("the cluster did not start")
    return nodes


def stop(*nodes):
    for node in nodes:
        node.kill(), node.wait()


names = ["east-1", "west-1", "north-1", "east-2"]
put(f"{ROOT}/hosts", "".join(f"{name} {name[:-2]} {address()}\n" for name in names))
cli("cluster", "plan", "hosts", "--name", "admin")
shutil.copytree(f"{ROOT}/cluster/nodes", f"{ROOT}/machines")
call_disks_new(*(ROOT / "machines").iterdir())
stop(*start_all().values())
shutil.copytree(f"{ROOT}/machines", f"{ROOT}/snapshots")
nodes = start_all()
if not CONTROL:
    cli("cluster", "remove", "cluster", "east-2")
stop(*nodes.values())
shutil.rmtree(f"{ROOT}/machines")
os.rename(f"{ROOT}/snapshots", f"{ROOT}/machines")
nodes = start_all()
let_seats_meet()
stop(nodes["west-1"])
place = address()
for _ in range(
    3
):  # Status 75 asks for that, and a busy machine can cause it. The bug is a refusal that lasts.
    status, answer = run("cluster", "replace", "cluster", "west-1", place)
    if status != 75:
        break
verdict(status == 0, f"replace exits {status}: {answer}")
