# Input: the admin keeps what operating.md says is needed "to add or replace machines", `authority.toml` and `layout`, and runs `cluster replace`.
# Without the fix: "holds no cluster; give one that `ogv cluster up` or `plan` made".
# Right: it works, and writes the node's folder.

from clusterlab import *

names = ["east-1", "west-1", "north-1"]
put(f"{ROOT}/hosts", "".join(f"{name} {name[:-2]} {address()}\n" for name in names))
cli("cluster", "plan", "hosts", "--name", "admin")
call_disks_new(*planned_folders())
nodes = [
    spawn(OGV, "node", f"{ROOT}/cluster/nodes/{name}", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    for name in names
]
until(
    lambda: all(
        node["health"] == "ready"
        for node in run("cluster", "status", "cluster")[1].get("nodes", [{"health": ""}])
    ),
    30,
) or unset("no start")
os.makedirs(f"{ROOT}/safe/nodes" if CONTROL else f"{ROOT}/safe")
for name in ("authority.toml", "layout"):
    shutil.copy(f"{ROOT}/cluster/{name}", f"{ROOT}/safe")
status, answer = run("cluster", "replace", "safe", "west-1", address())
verdict(status == 0, f"replace exits {status}: {answer}")
