"""Input: a change to two files lands. Between its claim and its `Publish`, another node saves a pack, which is later damaged on every
disk. `accept-loss --yes` is interrupted after its vote, and is run again a few seconds later, as its help says.
Without the fix: meanwhile the nodes see a claim with no `Publish`, and void it. The second run says that it has saved the `Publish` again
and given up nothing, but the landed change, which needs nothing that was lost, is out of the tree.
Right: it is in the tree."""

from storelab import *

cluster = Cluster(proxied=True)
cluster.wires.blocked |= {("client", "west-1"), ("client", "north-1")}  # Only Bob's pack is saved elsewhere.
os.environ["OGV_URL"] = cluster.url()
east, bob = ogv.connect(), Http(cluster, "bob", "west-1")
ann = ogv.connect(key=cluster.key("ann"))
east.land(ogv.create("a", "old\n"), ogv.create("b", "old\n"), message="start", each_file=True)
cluster.admin("upgrade")
ann.latest(), bob("latest")
edits, logs = [ann.read(it).write("new\n") for it in "ab"], [cluster.logs("west-1")]
doomed = {"operations": bob.draft(create=[{"path": "x", "text": os.urandom(1000).hex()}])}


def save_between():
    """East hears nothing meanwhile, so its look then has Bob's pack."""
    until(lambda: bob("file", path="a")["token"] != before, 30, 0.01)
    answers.append(told(bob("operations", doomed)))
    logs.append(cluster.logs("west-1"))
    cluster.wires.blocked.add(("east-1", "west-1"))  # So north publishes.
    cluster.wires.blocked.remove(("north-1", "east-1"))


answers, deaf, before = [], {("west-1", "east-1"), ("north-1", "east-1")}, bob("latest")["token"]
cluster.wires.blocked |= deaf
threading.Thread(target=save_between).start()
ann.land(*edits, message="two files").held and unset("it was held")
answers == ["saved"] or unset("Bob's file was not saved")
cluster.wires.blocked.clear()
(log,) = set(logs[1]) - set(logs[0])
let_views_commit(cluster.dir)
cluster.kill(*cluster.names)
for node in cluster.names:
    flip(log.replace("west-1", node), 500)
cluster.start(*cluster.names)
until(lambda: cluster.admin("accept-loss", "--timeout", "4")[1].get("lost"), 60) or unset("no loss")
if not CONTROL:
    first = spawn(OGV, "cluster", "accept-loss", cluster.dir, "--yes")
    until(lambda: cluster.metrics("east-1")["layout_version"] > 1, 30, 0.001) or unset("no vote")
    first.kill()
    until(lambda: cluster.metrics("east-1").get("voided_claims_total"), 8)
say(cluster.admin("accept-loss", "--yes"))
repo = ogv.connect(cluster.url())
tree = {it.path: it.text for it in repo.at(repo.latest()).checkout()}
verdict(tree["a"] == "new\n", tree, [it.kind for it in repo.conflicts()])
