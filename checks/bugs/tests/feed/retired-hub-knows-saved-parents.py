# Known issue: After `cluster retire`, a node says that a saved parent is missing. Send `receipts` with operations. [broken promise]
# Input: a hub saves an operation. Its group is then retired. A program sends it a child of that operation without `receipts`, which are optional.
# Happens: `missing_parents`, naming the acknowledged parent, on every try for as long as the hub runs.
# Right: the child is saved, as it is at any other node.
from storelab import *

cluster = Cluster(3)
program = Http(cluster, "ada", "east-1")
parent = program.draft(create=[{"path": "f", "text": "1\n"}])
token = program("operations", {"operations": parent}).get("token") or unset("the parent was not saved")
if not CONTROL:
    cli("cluster", "retire", cluster.dir, "--group", cluster.status()["east-1"]["group"])
time.sleep(2)
child = program.draft(change=[{"path": "f", "at": token, "text": "2\n"}])
child = [{name: value for name, value in op.items() if name != "receipts"} for op in child]
for attempt in range(10):
    answer = program("operations", {"operations": child}, after=token)
    if "error" not in answer:
        verdict(True, "the child is saved")
    time.sleep(1)
verdict(False, f"after ten tries: {answer['error']['message']}")
