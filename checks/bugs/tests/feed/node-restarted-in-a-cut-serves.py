"""With regional placement, a node that restarts in a cut-off region never serves while the region's copy is down.

Input: six nodes in two regions. East-1 keeps east's copy of west's group, and serves no files. It freezes, west lands
changes, and east is cut off. East lands a change, and east-2 is restarted (or east-3, if that is the argument).
Without the fix: the restarted node stays `starting` for as long as the cut lasts, as it waits to hear from a holder of west's
group. The files of its shards can be neither read nor changed, although the other stand-in has every pack.
What is right: docs/operating.md says that it "serves again at once", and excepts only the case in which the copy and BOTH
stand-ins are down.
"""

import atexit
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import office
from office import ROOT, cli, ogv

restarted = sys.argv[1] if sys.argv[1:] else "east-2"
survivor = {"east-2": "east-3", "east-3": "east-2"}[restarted]
nodes = {
    node["name"]: node for node in office.up("--nodes", "6", "--regions", "2", "--placement", "regional")
}
cli("cluster", "rebalance", "--drain", "east-1")
cli("key", "new", f"{ROOT}/a.key", "--name", "a", "--agent")
east, west = (
    ogv.connect(nodes[name]["url"], key=f"{ROOT}/a.key", timeout=10) for name in (survivor, "west-1")
)
paths = [f"d{number}/f" for number in range(30)]
for path in paths:
    east.land(ogv.create(path, "old\n"), message="A file")
west.latest()

os.kill(nodes["east-1"]["pid"], signal.SIGSTOP)
atexit.register(os.kill, nodes["east-1"]["pid"], signal.SIGKILL)
time.sleep(5)
for number in range(6):
    west.land(ogv.create(f"from-west{number}", "w\n"), message="West")
    time.sleep(0.3)
cli("cluster", "cut", f"{ROOT}/c", "east")
time.sleep(0.5)
# The client now has work of east's that west lacks, so it stays on this side.
east.land(ogv.create("from-east", "e\n"), message="East")
os.kill(nodes[restarted]["pid"], signal.SIGKILL)
time.sleep(1)
cli("cluster", "up", f"{ROOT}/c", "--timeout", "5", check=False)
time.sleep(15)


def change(path):
    try:
        east.land(east.read(path).write("new\n"), message="Change")
    except ogv.Error as error:
        return f"{path}: {error.code}"


with ThreadPoolExecutor(len(paths)) as pool:
    failed = [failure for failure in pool.map(change, paths) if failure]
office.verdict(
    not failed, f"{len(failed)} of {len(paths)} files could not be changed in the partition: {failed[:3]}"
)
