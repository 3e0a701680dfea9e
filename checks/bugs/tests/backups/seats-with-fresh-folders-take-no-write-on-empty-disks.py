"""Every seat starts before its volume is mounted, with a folder that has no note of earlier work. A new client lands.
Wrong: that is acknowledged, though the volumes will hide it. Right: it is not acknowledged. CONTROL=1 keeps the notes."""

# Known issue: If all seats of a group start on empty disks with no `saved.toml` in their folders, they acknowledge writes that are gone once the volumes are mounted. That is so with fresh copies of the folders, at the first start after 0.5, and before the group has saved anything. Mount the volumes before the nodes start. [lost work]

from storelab import *

c = Cluster()
ogv.connect(c.url()).land(ogv.create("first", "text\n"), message="Start")
c.kill(*c.names)
for node in c.names:
    os.rename(c.data(node), ROOT / f"volume-{node}")
    CONTROL or Path(c.dir, "nodes", node, "saved.toml").unlink(missing_ok=True)
c.start(*c.names)
CONTROL or c.wait_ready()
try:
    is_saved = ogv.connect(c.url(), timeout=5).land(ogv.create("second", "text\n"), message="Add").saved
except ogv.Error:
    is_saved = False
verdict(not is_saved, "a write was acknowledged on the wrong disks")
