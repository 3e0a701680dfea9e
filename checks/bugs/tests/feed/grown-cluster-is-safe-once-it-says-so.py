"""Once `cluster rebalance` has found the new regions ready, the first region can be destroyed with nothing lost.

A `global` cluster of three machines in east has 48 MiB of binaries, and then a text file. It gains a machine in west and one
in north, over links of 1 MB/s. The admin waits until all are `ready`, runs `cluster rebalance`, and sees `cluster status --check`
pass, with `outlives: region`. Three seconds later east is destroyed, and its machines are started on empty disks.

Wrong: the new nodes were `ready` when their copies had only a small part of the history. The text file and the last binaries
are on no disk, and the cluster takes no writes until that loss is accepted.
Right: the nodes are not ready, or the rebalance does not end, until a copy has the history. Nothing is lost.
CONTROL=1 also waits until the copies' logs are as long as east's.
"""

# Known issue: After adding regions, the cluster claims to outlive a region before its history is copied, so losing the original region then loses data. [lost work]

from collections import ChainMap

from storelab import *

c = Cluster(each=3, regions=("east",), proxied=True)
east, others = list(c.names), ("west-1", "north-1")
ada = c.client("ada")
for n in range(6):
    ada.land(ogv.create(f"asset{n}", b"\0" + os.urandom(8 << 20)), message="an asset")
ada.land(ogv.create("text", "work\n"), message="work")
before = cli("digest", "--url", c.url())["tree"]
stored = lambda node: sum(map(os.path.getsize, c.logs(node))) >> 20

c.wires.rate = {(seat, copy): 1e6 for seat in east for copy in others}
c.listen = ChainMap(c.listen, c.port)  # The new nodes have no proxy.
c.add(*others)
c.wait_ready(seconds=100) or unset("the new nodes did not become ready")
until(lambda: not c.admin("rebalance")[0], 100) or unset("the rebalance did not end")
is_safe = lambda: (found := c.admin("status", "--check"))[0] == 0 and found[1]["outlives"] == "region"
until(is_safe, 100) or unset("the status never says that it is safe")
time.sleep(3)
CONTROL and (until(lambda: min(map(stored, others)) >= 48, 100) or unset("no copies"), time.sleep(3))
held = {node: stored(node) for node in c.names}

c.kill(*east)
c.wires.rate = {}
for node in east:
    shutil.rmtree(c.data(node))
c.start(*east)
is_lost = lambda: c.admin("accept-loss", "--timeout", "3")[1].get("lost")
is_whole = lambda: run("verify", "--url", c.url("west-1"), "--timeout", "5")[1].get("tree") == before
until(lambda: is_lost() or is_whole(), 60)
verdict(is_whole(), f"MiB of packs when east was destroyed: {held}; lost: {is_lost()}")
