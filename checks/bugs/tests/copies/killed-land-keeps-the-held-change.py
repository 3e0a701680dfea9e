"""A working copy's change to two files is held. Its author edits on and lands again, and that `ogv land` is killed.

Without the fix: the land first settles the held change, in an operation of its own, and only then sends the change that
replaces it. Killed between the two, it leaves work that was acknowledged neither in the tree nor in any conflict.
What is right: at every cut, the held line is in the tree or in an open conflict.
"""

import subprocess
import time

import ogv
from clusterlab import *

cluster = Cluster("--round-trips", "300,300,300")
urls = cluster.urls()
ada, _ = cluster.agent("ada", urls["east"]), cluster.agent("bob", urls["east"])
ada.land(ogv.create("a", "one\n"), ogv.create("b", "one\n"), message="start")
copy = ROOT / "copy"
cli("clone", urls["east"], copy, "--key", ROOT / "bob.key")
ada.land(ada.read("a").write("ada\n"), message="first")
(copy / "a").write_text("bob\n")
(copy / "b").write_text("one\nprecious\n")
assert cli("land", "-m", "held", cwd=copy)["held"]


def state():
    cut = ada.at(ada.latest())
    held = [side.text for c in cut.conflicts() for x in c.contenders if not x.in_tree for side in x.sides]
    return cut.read("b").text, held


print("after the held land:", state())
start = ada.token
(copy / "a").write_text("bob again\n")
land = subprocess.Popen(
    [OGV, "land", "-m", "again"], cwd=copy, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
)
# Its first claim is saved after one round trip, and is published after two. The kill comes before it hears of that.
while land.poll() is None and not ada.log(since=start):
    time.sleep(0.01)
time.sleep(0.45)
land.kill()
time.sleep(5)
text, held = state()
print("operations since:", [op.message for op in ada.log(since=start)])
verdict(any("precious" in lines for lines in [text, *held]), f"b is {text!r}, and conflicts hold {held}")
