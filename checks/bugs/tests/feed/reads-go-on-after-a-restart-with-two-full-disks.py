# Needs root: it mounts small file systems.
"""Full disks stop writes, and not reads, the status or backups, also after the nodes have been restarted.

Two of the three seats fill their disks, as seats with the same data tend to. One land is tried, and is not confirmed.
All three nodes are then killed and started again, as after a power cut. No disk has lost anything.

Wrong: all three stay `starting` until someone makes room, as the seat that has room holds one pack which was never acknowledged,
and which the others cannot copy. So `cat`, `cluster status` and `bundle export` all fail.
Right: they work, as they did before the restart.
CONTROL=1 leaves out the land.
"""

# Known issue: Restarting three nodes when two have full disks and a write is unconfirmed blocks reads, status and backups until space is freed. [crash or hang]

from storelab import *

c = Cluster(start=False)
for node in ("west-1", "north-1"):
    small_disk(c, node, "16m")
c.start(*c.names)
c.wait_ready() or unset("the cluster did not start")
east = Http(c, "ada", "east-1")
post = lambda path, text: east("operations", {"operations": east.draft(create=[{"path": path, "text": text}])})
"error" in post("f", "work\n") and unset("it did not land")
time.sleep(3)
fill_disk(c, "west-1", "north-1")
CONTROL or "error" in post("g", os.urandom(200_000).hex()) or unset("it landed")

commands = ("cat", "f"), ("cluster", "status"), ("bundle", "export", "backup")
urls = ",".join(map(c.url, c.names))
statuses = lambda: [run(*command, "--url", urls, "--timeout", "5")[0] for command in commands]
any(statuses()) and unset("they failed before the restart")
c.kill(*c.names)
c.start(*c.names)
verdict(until(lambda: not any(statuses()), 40), statuses(), {node: c.page(node, "healthz") for node in c.names})
