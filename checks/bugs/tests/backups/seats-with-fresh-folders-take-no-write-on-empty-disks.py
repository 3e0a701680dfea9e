"""Every seat starts before its volume is mounted, with a fresh copy of its folder. A new client lands.
Wrong: that is acknowledged, though the volumes will hide it. Right: it is not acknowledged."""

from storelab import *

c = Cluster(start=False)
shutil.copytree(f"{c.dir}/nodes", ROOT / "fresh")
c.start(*c.names)
c.wait_ready() or unset("the cluster did not start")
ogv.connect(c.url()).land(ogv.create("first", "text\n"), message="Start")
c.kill(*c.names)
os.rename(f"{c.dir}/nodes", ROOT / "used")
os.rename(ROOT / "fresh", f"{c.dir}/nodes")
c.start(*c.names)
is_decided = lambda node: c.health(node) == "ready" or c.metrics(node).get("alarms")
until(lambda: all(map(is_decided, c.names)), 40) or verdict(False, "there is no alarm")
try:
    is_saved = ogv.connect(c.url(), timeout=5).land(ogv.create("second", "text\n"), message="Add").saved
except ogv.Error:
    is_saved = False
verdict(not is_saved, "a write was acknowledged on the wrong disks")
