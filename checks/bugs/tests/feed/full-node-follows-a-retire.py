# Input: one node of nine has a full disk, and its group is retired, which is the remedy that `cluster retire` names. It needs a mount namespace.
# Without the fix: the node cannot store the new layout, so it never takes it, and believes no other node's round. It shows `ready`, and every `latest` there is incomplete until room is made.
# Right: with a full disk "reads, status and backups go on", and a group is left out only if most of its seats are down.
from storelab import *

cluster = Cluster(3, start=False)
small_disk(cluster, "west-1")
cluster.start(*cluster.names)
cluster.wait_ready() or unset("the cluster did not start")
cluster.client("ada").land(ogv.create("f", "text\n"), message="add")
time.sleep(3)
if not CONTROL:
    fill_disk(cluster, "west-1")
cli("cluster", "retire", cluster.dir, "--group", cluster.status()["west-1"]["group"])
time.sleep(15)
answer = Http(cluster, "ada", "west-1")("latest")
verdict(
    answer.get("complete"),
    f"west-1 is {cluster.health('west-1')} at layout {cluster.metrics('west-1')['layout_version']:.0f}, with alarms {cluster.alarms()}; latest: {answer}",
)
