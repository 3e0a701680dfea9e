# Input: each link to the west carries 4 MB/s, and a steady load uses 30% of that, with no lag. The west is cut off for 20 s, and the links then have room for its backlog within 10 s.
# Without the fix: fetches that take over a fixed 2 or 3 s are sent again while the first still runs, so the links fill with copies. The west falls further behind for as long as the load lasts, showing `ready` and no alarm.
# Right: the west converges after the heal, and the cluster is as it was before the fault.
from storelab import *

LINK = float(os.environ.get("LINK_MB", 4)) * 1e6
cluster = Cluster(proxied=True)
cluster.key("ada")
wires, newest = cluster.wires, {}
wires.rate = {pair: LINK for node in ("east-1", "north-1") for pair in ((node, "west-1"), ("west-1", node))}


def write(node):
    repo, began = cluster.client("ada", node), time.time()
    for n in range(1, 20_000):
        newest["token"] = repo.land(ogv.create(f"{node}/{n}", os.urandom(20_000)), message="add").token
        time.sleep(max(0, began + n * 20_000 / (0.3 * LINK) - time.time()))


def behind():
    east, west = cluster.metrics("east-1"), cluster.metrics("west-1")
    carried = sum(count for (_, to), count in wires.carried.items() if to == "west-1")
    say(
        f"west-1 is {cluster.health('west-1')}, with {west['alarms']:.0f} alarms; its store is {(east['store_bytes'] - west['store_bytes']) / 1e6:.0f} MB behind, "
        f"and its view {west['lag_packs']:.0f} packs; it has been sent {carried / 1e6:.0f} MB, has fetched {west['store_fetched_bytes_total'] / 1e6:.0f} MB, and holds {west['store_bytes'] / 1e6:.0f} MB"
    )
    return east["store_bytes"] - west["store_bytes"] > LINK or west["lag_packs"] > 100


for node in ("east-1", "north-1"):
    threading.Thread(target=write, args=(node,), daemon=True).start()
time.sleep(8)
not behind() or unset("the west is behind before the cut")
wires.blocked = set(wires.rate)
time.sleep(2 if CONTROL else 20)
wires.blocked = set()
behind()
for _ in range(7):
    time.sleep(10)
    if not behind():
        verdict(True, "the west has caught up")
cluster.kill("north-1")
time.sleep(1)
try:
    cluster.client("ada", timeout=10).land(ogv.create("last", "text\n"), message="add")
    after = "writes go on"
except ogv.Error as error:
    after = f"no write is confirmed: {error.code}"
verdict(False, f"70 s after the heal the west is still behind; with north-1 killed, {after}")
