# Input: two machines of three are gone with their addresses. The third has every operation, and has been restarted. The admin follows "Several disks of one group": `cluster replace --force` for each.
# Without the fix: the command must first connect as a client, and the last seat serves none until it hears from another seat. It exits 75 for ever, and blames a dead address. `bundle export` cannot save the data either.
# Right: the forced change is made, and the cluster comes back with its files, as it does if the third node has kept running.

from clusterlab import *


def start(name):
    return start_node(name, "--data", f"{ROOT}/disk-{name}")


put(f"{ROOT}/hosts", "".join(f"{region}-1 {region} {address()}\n" for region in ("east", "west", "north")))
urls = {node["name"]: node["url"] for node in cli("cluster", "plan", "hosts", "--name", "admin")["nodes"]}
at = ("--url", urls["east-1"], "--timeout", "20")
call_disks_new(*planned_folders(), data=lambda name: f"{ROOT}/disk-{name}")
nodes = {name: start(name) for name in urls}
put(f"{ROOT}/seed/a", "saved\n")
cli("import", "seed", *at)
time.sleep(12)
for name in ("west-1", "north-1"):
    nodes[name].kill(), nodes[name].wait(), shutil.rmtree(f"{ROOT}/disk-{name}")
if not CONTROL:
    nodes["east-1"].kill(), nodes["east-1"].wait(), start("east-1")
time.sleep(6)
for name in ("west-1", "north-1"):
    status, answer = run("cluster", "replace", "cluster", name, address(), "--force", "--timeout", "30")
    if status:
        verdict(False, f"replace --force exits {status}: {answer['error']['message']}")
start("west-1"), start("north-1")
text = cli("cat", "a", *at)["text"]
verdict(text == "saved\n", f"the file has {text!r}")
