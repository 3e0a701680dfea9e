# Input: the same record of a pack log is damaged on all three seats of a group, and they are restarted.
# Without the fix: an alarm says that no peer has the pack, but writes are still acknowledged. No backup can be made, and `accept-loss` lists nothing, so there is no way on.
# Right: while acknowledged work is missing from every disk, writes are refused, and `accept-loss` lists the pack.
from storelab import *

cluster = Cluster()
repo = cluster.client("ada", timeout=4)
for n in range(30):
    repo.land(ogv.create(f"f{n}", os.urandom(100).hex() + "\n"), message="add")
let_views_commit(cluster.dir)
cluster.kill(*cluster.names)
for node in cluster.names[: 2 if CONTROL else 3]:
    flip(cluster.logs(node)[0], 2000)
cluster.start(*cluster.names)
# Nodes that find the damage first never become ready.
serves = lambda node: cluster.health(node) in ("recovering", "ready")
until(lambda: all(map(serves, cluster.names)), 60) or unset("the nodes did not start")
time.sleep(15)
say("alarms:", cluster.alarms())
try:
    is_taken = repo.land(ogv.create("later", "work\n"), message="later").saved
except ogv.Error as error:
    is_taken = False
    say(error)
status, backup = run("bundle", "export", f"{ROOT}/backup", "--url", cluster.url(), "--timeout", "4")
listed = cluster.admin("accept-loss", "--timeout", "4")[1]
say("backup:", backup)
verdict(
    status == 0 or (not is_taken and listed.get("lost")),
    f"backup made: {status == 0}; write acknowledged: {is_taken}; accept-loss: {listed}",
)
