# Input: `cluster plan --restore`, and each node is started as deploy/ogv.service does, with --data on an empty directory.
#   The restored packs stay behind in the folders' `data`.
# Without the fix: every node is `ready` with no alarm, `cluster upgrade` and `verify` succeed, the tree is empty, and the next
#   `bundle export` replaces the only backup with an empty one.
# Right: the layout lists the restored streams, so the nodes know that packs are missing. They refuse to start or raise the
#   alarm about lost packs (or use the restored data). The backup keeps its operations.

from clusterlab import *

c = Cluster(*ONE)
c.import_files({"a": "saved\n"})
cli("bundle", "export", "backup", "--url", c.url())
before = cli("replay", "backup")["operations"]
c.admin("down")
put(f"{ROOT}/hosts", "".join(f"{region}-1 {region} {address()}\n" for region in ("east", "west", "north")))
urls = {node["name"]: node["url"] for node in cli("cluster", "plan", "hosts", "--restore", "backup")["nodes"]}
nodes = []
for name in urls:
    if CONTROL:
        os.rename(f"{ROOT}/cluster/nodes/{name}/data", f"{ROOT}/disk-{name}")
    call_disks_new(f"{ROOT}/cluster/nodes/{name}", data=lambda name: f"{ROOT}/disk-{name}")
    nodes.append(start_node(name, "--data", f"{ROOT}/disk-{name}"))


def states():
    status, answer = run("cluster", "status", "cluster", "--timeout", "2")
    return [] if status else [(node["health"], node["alarms"]) for node in answer["nodes"]]


until(lambda: any(node.poll() is not None for node in nodes) or states() == [("ready", [])] * 3, 20)
if any(node.poll() is not None for node in nodes):
    verdict(not CONTROL, "the nodes refuse to start")
at = ("--url", urls["east-1"], "--timeout", "5")
text = run("cat", "a", *at)[1].get("text")
is_silent = text is None and not until(
    lambda: any(alarms or health != "ready" for health, alarms in states()), 12, 0.5
)
run("bundle", "export", "backup", *at)
after = cli("replay", "backup")["operations"]
verdict(
    not is_silent and after >= before,
    f"a has {text!r}, the nodes are {states()}, and the backup went from {before} operations to {after}",
)
