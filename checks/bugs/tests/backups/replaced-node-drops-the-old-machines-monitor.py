# Input: a node's monitor is on another address of its machine than its own (127.0.0.2 and 127.0.0.1). The machine is replaced by 127.0.0.3,
# which cannot listen on the old one's addresses. This script keeps that port to stand for that.
# Without the fix: the folder keeps the old machine's monitor address, and the new node does not start. Right: it starts, as in 0.2.0.
# CONTROL=1 has the monitor on the node's own address.
from storelab import *

ports, host = free_ports(5), "127.0.0.1" if CONTROL else "127.0.0.2"
names = ["east-1", "west-1", "north-1"]
lines = [f"{name} {name[:-2]} 127.0.0.1:{port}" for name, port in zip(names, ports)]
(ROOT / "hosts").write_text("\n".join(lines) + f" {host}:{ports[3]}\n")
cli("cluster", "plan", "hosts", "--name", "admin")
call_disks_new(*planned_folders())
start = lambda name: spawn(
    OGV, "node", ROOT / "cluster/nodes" / name, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
)
states = lambda: [
    it["health"] for it in run("cluster", "status", "cluster", "--timeout", "2")[1].get("nodes", [])
]
nodes = [start(name) for name in names]
until(lambda: states() == ["ready"] * 3, 30) or unset("the cluster did not start")
cli("cluster", "rebalance", "cluster")
nodes[2].kill(), nodes[2].wait()
taken = socket.create_server((host, ports[3]))
cli("cluster", "replace", "cluster", "north-1", f"127.0.0.3:{ports[4]}")
new = start("north-1")
until(lambda: new.poll() is not None or states() == ["ready"] * 3, 30)
verdict(new.poll() is None, new.poll() and new.stderr.read()[-300:])
