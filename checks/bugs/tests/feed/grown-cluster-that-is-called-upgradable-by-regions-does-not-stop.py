# Known issue: If a cluster began as one node, `cluster status` offers an upgrade by regions, but changes to several files stop with that node's region. Upgrade all nodes at once. [wrong answer]
"""A cluster that began as one node lands changes to several files while its first region is upgraded, if its status says that it will.

Harm: broken promise, and a wrong answer of `cluster status`.
Promise: docs/operating.md, "One region at a time": "Nothing stops", and the last line of `cluster status` "says which way is open
to you". Under "Faults": a retired group needs no majority once it is closed, which takes only that all its seats have run.
Steps: one node in east grows to three regions. As the hint of `cluster rebalance` says, its first group is retired. All nodes are
`ready`, and the status says "It can be upgraded one region at a time". Then east is stopped, which is step 1 of that upgrade.
Wrong: until east is back, which takes as long as its rebuild, no change to several files lands in any region, and `ls` fails.
Right: they work, or the status says that an upgrade stops this cluster.
Cause: `Replica::word` (crates/store/src/replica/vouching.rs) gives no last word for a group of one seat, so that never closes.
`needs_a_region` (crates/cli/src/commands/cluster/releases.rs) leaves out every retired group, closed or not.
CONTROL=1 begins with three nodes in east.
"""

from storelab import *

c = Cluster(3 if CONTROL else 1, regions=("east",))
ogv.connect(c.url()).land(ogv.create("first", "text\n"), message="Start")
c.add("east-4", "west-1", "north-1")
c.wait_ready() or unset("the new nodes did not start")
let_seats_meet()
cli("cluster", "rebalance", c.dir)
cli("cluster", "retire", c.dir, "--group", "0")
cli("cluster", "rebalance", c.dir)
ada = c.client("ada", "west-1", timeout=20)
ada.land(ogv.create("a", "a\n"), ogv.create("b", "b\n"), message="Two files")
time.sleep(5)  # Seats report five times a second, so a group that can close has done so.
until(lambda: c.admin("status", "--check")[0] == 0, 30) or unset("not all is well")
if why := cli("cluster", "status", c.dir)["upgrade"]["stops_because"]:
    verdict(True, "the status says that an upgrade stops it:", why)

c.kill(*(name for name in c.names if name.startswith("east")))
wrong = []
try:
    ada.land(ada.read("a").write("A\n"), ada.read("b").write("B\n"), message="Both")
except ogv.Error as error:
    wrong.append(f"a change to two files: {error}")
status, answer = run("ls", "--url", c.url("north-1"))
status and wrong.append(f"ls: {answer}")
verdict(not wrong, "with east stopped, as the status allowed:", *wrong)
