# Needs root: it mounts small file systems.
"""Full disks stop writes, and not reads, the status or backups, also after the nodes have been restarted.

Two of the three seats fill their disks, as seats with the same data tend to. One land is tried, and is not confirmed.
All three nodes are then killed and started again: first plainly, and then as after a power cut. No disk has lost anything.

Wrong: all three stay `starting` until someone makes room, as the seat that has room holds one pack which was never acknowledged,
and which the others cannot copy. So `cat`, `cluster status` and `bundle export` all fail.
Right: they work. The disks would be just the same if that land had been confirmed, and its second holder were on an old disk.
So a read warns that it may be incomplete, and the backup names its cut.
CONTROL=1 leaves out the land.
"""

from storelab import *

c = Cluster(start=False)
for node in ("west-1", "north-1"):
    small_disk(c, node, "16m")
c.start(*c.names)
c.wait_ready() or unset("the cluster did not start")
east = Http(c, "ada", "east-1")
post = lambda path, text: east("operations", {"operations": east.draft(create=[{"path": path, "text": text}])})
token = post("f", "work\n").get("token") or unset("it did not land")
time.sleep(3)
fill_disk(c, "west-1", "north-1")
CONTROL or "error" in post("g", os.urandom(200_000).hex()) or unset("it landed")

commands = ("cat", "f"), ("cluster", "status"), ("bundle", "export", "backup", "--force", "--at", token)
urls = ",".join(map(c.url, c.names))
statuses = lambda: [run(*command, "--url", urls, "--timeout", "5")[0] for command in commands]
any(statuses()) and unset("they failed before the restart")
c.kill(*c.names)
c.start(*c.names)
until(lambda: not any(statuses()), 40) or verdict(False, "after a plain restart:", statuses())
c.kill(*c.names)
for node in c.names:
    clear_memory(c.data(node))
c.start(*c.names)
until(lambda: not any(statuses()), 40) or verdict(False, statuses(), [c.page(node, "healthz") for node in c.names])
until(lambda: "starting" not in map(c.health, c.names), 30) or verdict(False, "some node does not serve")
read = execute("cat", "f", "--url", c.url("west-1"))
read.stdout == "work\n" and (CONTROL or "warning" in read.stderr) or verdict(False, read)
for node in ("west-1", "north-1"):
    os.remove(f"{c.data(node)}/ballast")
verdict(c.wait_ready() and not run("bundle", "export", "whole", "--url", urls)[0], "once there is room")
