# Input: a cluster of one region is given two more, and rebalanced. A write is acknowledged while those hear nothing. The first region is then destroyed, and started empty.
# Right: the write is there, or was not acknowledged. CONTROL=1 plans all three regions from the start.
from storelab import *

c = Cluster(each=3, regions=("east", "west", "north") if CONTROL else ("east",))
if not CONTROL:
    c.add(*(f"{region}-{n}" for region in ("west", "north") for n in (1, 2, 3)))
    c.wait_ready(seconds=120) or unset("the new nodes did not start")
    cli("cluster", "rebalance", c.dir)
east = [node for node in c.names if node.startswith("east")]
others = [node for node in c.names if node not in east]
ada = c.client("ada")
ada.land(ogv.create("f", "0\n"), message="start")
cli("verify", "--every-region", "--url", c.url())
change = ada.sign(ada.read("f").append("1\n"), message="more")
sender = c.client("ada", timeout=20)
sender.latest()
c.signal(signal.SIGSTOP, *others)
try:
    is_acknowledged = sender.send(change).saved
except ogv.Error:
    is_acknowledged = False
c.kill(*c.names)
for node in east:
    shutil.rmtree(c.data(node))
c.start(*c.names)
c.wait_ready(seconds=120) or unset("not ready")
text = cli("cat", "f", "--url", c.url())["text"]
verdict(not is_acknowledged or "1" in text, "acknowledged:", is_acknowledged, "f:", repr(text))
