# Input: `regional` placement. All of east loses its disks, and copies 20 MB back from the west over a slow link.
# Without the fix: its nodes show `ready` long before they have the packs.
# Right: a node that shows `ready` has them.
from storelab import *

cluster = Cluster(3, "regional", ("east", "west"), proxied=True)
east, west = cluster.names[:3], cluster.names[3:]
ada = cluster.client("ada")
for n in range(20):
    ada.land(ogv.create(f"f{n}", os.urandom(1 << 20)), message="Add")
stored = lambda node: cluster.metrics(node).get("store_bytes", 0)
until(lambda: max(map(stored, west)) > 20 << 20, 60) or unset("the west has no copy")
cluster.kill(*east)
for node in east:
    shutil.rmtree(cluster.data(node))
cluster.wires.rate |= {(far, near): 1 << 20 for far in west for near in east}
cluster.start(*east)
first = until(lambda: [node for node in east if cluster.health(node) == "ready"], 180) or unset(
    "none got ready"
)
verdict(stored(first[0]) > 20 << 20, f"{first[0]} is ready with {stored(first[0]) / 2**20:.1f} of 20 MiB")
