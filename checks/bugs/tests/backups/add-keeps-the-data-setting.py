# Input: a planned cluster whose nodes run from DIR/nodes, with `data` set in each node.toml. A line is added to the hosts file, which is given to `cluster add`. Later all nodes restart.
# Without the fix: `add` takes the old lines as done already, but writes their node.toml anew, without `data` or any other setting. The nodes start on empty folders, and are `ready` with no alarm and no files.
# Right: `add` leaves the folders of nodes that it did not add as they are.

from clusterlab import *

hosts = "".join(f"{region}-1 {region} {address()}\n" for region in ("east", "west", "north"))
put(f"{ROOT}/hosts", hosts)
urls = {node["name"]: node["url"] for node in cli("cluster", "plan", "hosts", "--name", "admin")["nodes"]}
at = ("--url", urls["east-1"], "--timeout", "20")
for name in urls:
    config = f"{ROOT}/cluster/nodes/{name}/node.toml"
    put(config, get(config).replace('data = "data"', f'data = "{ROOT}/disk-{name}"'))
call_disks_new(*planned_folders())
nodes = [start_node(name) for name in urls]
put(f"{ROOT}/seed/a", "saved\n")
cli("import", "seed", *at)
time.sleep(1)
put(f"{ROOT}/hosts", ("" if CONTROL else hosts) + f"east-2 east {address()}\n")
cli("cluster", "add", "cluster", "hosts")
for node in nodes:
    node.kill(), node.wait()
[start_node(name) for name in [*urls, "east-2"]]
time.sleep(10)
files = [file["path"] for file in cli("ls", *at)["files"]]
states = [(node["health"], node["alarms"]) for node in cli("cluster", "status", "cluster")["nodes"]]
verdict(files == ["a"], f"the tree has {files}, and the nodes are {states}")
