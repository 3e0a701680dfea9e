# Input: one node of six has a full disk, and the operator adds three machines, as the alert's advice says. Ada lands edits. Ten seconds later Bob posts to the full node edits of the same lines, which he signed before hers. It needs a mount namespace.
# Without the fix: that node cannot store the new layout, so its view stops, though it shows `ready`. It checks Bob's edits against that view and hands them to a hub. Bob is told that they landed, and Ada's are pushed out of the tree.
# Right: Bob's stale edits are held, or refused retryably, and Ada's stay.
from storelab import *

cluster, paths = Cluster(2, start=False), [f"f{n}" for n in range(16)]
small_disk(cluster, "west-1")
cluster.start(*cluster.names)
cluster.wait_ready() or unset("the cluster did not start")
ada, bob = cluster.client("ada"), Http(cluster, "bob", "west-1")
start = create_apart(ada, {path: "old\n" for path in paths})
time.sleep(3)
posts = [bob.draft(change=[{"path": path, "at": start, "text": "bob\n"}]) for path in paths]
grow_beside_a_full_disk(cluster)
for path in paths:
    not ada.land(ada.read(path).write("ada\n"), message="edit").held or unset("Ada's edit is held")
time.sleep(10)
say("west-1 is", cluster.health("west-1"), "at layout", cluster.metrics("west-1")["layout_version"])
answers = [bob("operations", {"operations": post, "outcome": True}) for post in posts]
say("Bob is told:", list(map(told, answers)))
ada.latest()
displaced = [path for path in paths if ada.read(path).text != "ada\n"]
verdict(
    not displaced,
    f"{len(displaced)} of Ada's {len(paths)} edits were pushed out by edits sent 10 s after they landed: {displaced}",
)
