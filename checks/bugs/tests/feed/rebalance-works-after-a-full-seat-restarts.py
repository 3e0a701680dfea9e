# Needs root: it mounts a small file system.
"""East's disk is full, and its group goes on. East restarts, and stays `recovering`. The operator adds three machines, and drains it.
Wrong: the rebalance waits for the full node, and fails. Right: the new nodes get shards, and east loses its own.
CONTROL=1 leaves the restart out."""

from storelab import *

c = Cluster(start=False)
small_file_system(c.data("east-1"), "24m")
c.start(*c.names)
c.wait_ready() or unset("the cluster did not start")
ada = ogv.connect(c.url("west-1"))
ada.land(ogv.create("first", "text\n"), message="Start")
fill_disk(c, "east-1")
for n in range(8):
    ada.land(ogv.create(f"file-{n}", os.urandom(20_000).hex() + "\n"), message="Add")
until(lambda: c.metrics("east-1")["alarms"], 30) or unset("the disk is not full")
if not CONTROL:
    c.kill("east-1")
    fill_disk(c, "east-1")
    c.start("east-1")
    until(lambda: c.metrics("east-1").get("serving"), 40) or unset("east does not serve")

new = "east-2", "west-2", "north-2"
c.add(*new)
c.wait_ready(*new) or unset("the new nodes did not start")
let_seats_meet()
failed, answer = c.admin("rebalance", "--drain", "east-1", "--timeout", "15")
shards = {name: node["shards"] for name, node in c.status().items()}
verdict(not failed and shards["east-1"] == 0 and all(map(shards.get, new)), answer, shards)
