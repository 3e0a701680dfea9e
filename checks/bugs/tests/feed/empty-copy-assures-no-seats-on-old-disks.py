"""A copy on an empty disk knows nothing, so its word does not show that the seats' disks are current.

Of five regions, three have the seats and two have copies. The seats start on snapshots from before a file,
one copy starts on an empty disk, and the other copy, which has the file, stays down.

Wrong: `latest` is complete without the file, and so is a backup.
Right: it says that it is incomplete, until the other copy is back.
CONTROL=1 leaves the empty copy down too.
"""

from storelab import *

c = Cluster(regions=("east", "west", "north", "south", "far"))
seats, ada = c.names[:3], c.client("ada")
ada.land(ogv.create("old", "text\n"), message="old")
c.kill(*seats)
for seat in seats:
    shutil.copytree(c.data(seat), ROOT / seat)
c.start(*seats)
c.wait_ready() or unset("the seats did not start")
ada.land(ogv.create("new", os.urandom(100_000).hex()), message="new")
until(lambda: c.metrics("far-1")["store_bytes"] > 1e5, 30) or unset("it was not copied")

c.kill(*c.names)
for node in c.names[:4]:
    shutil.rmtree(c.data(node))
for seat in seats:
    shutil.copytree(ROOT / seat, c.data(seat))
up = seats if CONTROL else c.names[:4]
c.start(*up)
until(lambda: all(c.health(it) in ("ready", "recovering") for it in up), 40) or unset("they do not serve")
readers = {node: Http(c, "ada", node) for node in up}
complete = lambda: [node for node, ask in readers.items() if ask("latest").get("complete")]
(wrong := until(complete, 5)) and verdict(False, "complete without the file at", wrong)

c.kill(up[-1])  # What it has copied from those seats is no proof either.
c.start(up[-1])
until(lambda: c.health(up[-1]) in ("ready", "recovering"), 60) or unset("it does not serve")
(wrong := until(complete, 2)) and verdict(False, "after a restart, complete without the file at", wrong)

c.start(*set(c.names) - set(up))
verdict(until(lambda: complete() == up, 60), "with all copies back, complete at", complete())
