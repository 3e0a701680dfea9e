# Input: one record is damaged on all three seats, and the admin accepts the loss. Writes go on. Later one disk is replaced.
# Without the fix: that node is `starting` for ever, with no alarm, as it keeps fetching the pack that was given up. The next crash stops all writes.
# Right: one seat of a group may return with an empty disk, and becomes `ready` (operating.md, "One disk").
from storelab import *

cluster = Cluster()
repo = cluster.client("ada", timeout=4)
for n in range(30):
    repo.land(ogv.create(f"f{n}", os.urandom(100).hex() + "\n"), message="add")
let_views_commit(cluster.dir)
if not CONTROL:
    cluster.kill(*cluster.names)
    for node in cluster.names:
        flip(cluster.logs(node)[0], 2000)
    cluster.start(*cluster.names)
    until(lambda: cluster.admin("accept-loss", "--timeout", "4")[1].get("lost"), 60) or unset("no loss")
    until(lambda: cluster.admin("accept-loss", "--yes")[0] == 0, 30) or unset("it was not accepted")
cluster.wait_ready() or unset("the nodes are not ready")
ogv.connect(cluster.url()).land(ogv.create("later", "work\n"), message="later")
cluster.kill("north-1")
shutil.rmtree(cluster.data("north-1"))
cluster.start("north-1")
verdict(cluster.wait_ready(seconds=60), f"north-1 is {cluster.health('north-1')}")
