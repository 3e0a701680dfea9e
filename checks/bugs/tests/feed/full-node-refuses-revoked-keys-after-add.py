# Input: one node of six has a full disk, and the operator adds three machines. Eve's key is then revoked. Ten seconds later she posts to the full node. It needs a mount namespace.
# Without the fix: that node cannot store the new layout, so its view stops, though it shows `ready`. It admits her change, and a hub of its region that has the revocation saves it.
# Right: "a region refuses a revoked key once it has the revocation", so the change is not saved.
from storelab import *

cluster = Cluster(2, start=False)
small_disk(cluster, "west-1")
cluster.start(*cluster.names)
cluster.wait_ready() or unset("the cluster did not start")
ada, eve = cluster.client("ada"), Http(cluster, "eve", "west-1")
time.sleep(3)
posts = [eve.draft(create=[{"path": f"eve{n}", "text": "text\n"}]) for n in range(3)]
grow_beside_a_full_disk(cluster)
cli("key", "revoke", "eve", "--url", cluster.url())
time.sleep(10)
Http(cluster, "eve", "west-2")("latest").get("error", {}).get("code") == "revoked_key" or unset(
    "the region does not have the revocation"
)
say(
    "west-1 is",
    cluster.health("west-1"),
    "and Eve is told:",
    [eve("operations", {"operations": post}).get("error", {"code": "saved"})["code"] for post in posts],
)
ada.latest()
written = [entry.path for entry in ada.ls() if entry.path.startswith("eve")]
verdict(not written, f"files that the revoked key has added: {written}")
