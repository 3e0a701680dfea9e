# Input: a pack of one group is lost to damage, and later files are in sound packs. Four nodes of the first region are cut off from the others, but not from clients.
# The admin runs `accept-loss --yes` until it succeeds, and the cut heals.
# Right: the later files are in the tree. CONTROL=1 leaves out the cut.
from storelab import *

cluster = Cluster([5, 2, 2], proxied=True)
cluster.key("ada")
logs = lambda: {log for node in cluster.names for log in cluster.logs(node)}


def restart():
    cluster.kill(*cluster.names)
    cluster.start(*cluster.names)
    cluster.wait_ready() or unset("it did not restart")


def create(node, path, text):
    ada = Http(cluster, "ada", node)
    answer = ada("operations", {"operations": ada.draft(create=[{"path": path, "text": text}])})
    "error" in answer and unset(answer)


restart()
time.sleep(2)
before = logs()
create("east-1", "x", os.urandom(3000).hex())
doomed = lambda: [log for log in logs() - before if os.path.getsize(log) > 2500]
until(lambda: len(doomed()) == 3, 10) or unset("the pack was not copied")
doomed, holders = doomed(), ("east-1", "west-1", "north-1")
restart()
create("east-1", "later", "sound\n")
let_views_commit(cluster.dir)
if not CONTROL:
    cluster.wires.blocked |= {
        pair for n in range(2, 6) for it in cluster.names for pair in ((it, f"east-{n}"), (f"east-{n}", it))
    }
cluster.kill(*holders)
[flip(log, 1000) for log in doomed]
cluster.start(*holders)
until(lambda: "from_pack" in str(cluster.admin("accept-loss")), 40) or unset("no loss was listed")
status, answer = cluster.admin("accept-loss", "--yes")
say(status, answer)
cluster.wires.blocked.clear()
if status:
    until(lambda: not cluster.admin("accept-loss", "--yes")[0], 60) or unset("the loss was not accepted")
files = lambda: run("ls", "--url", cluster.url("west-1"))
is_there = until(lambda: "later" in str(files()), 15, 1)
verdict(is_there, files(), "one more run:", cluster.admin("accept-loss", "--yes"), files())
