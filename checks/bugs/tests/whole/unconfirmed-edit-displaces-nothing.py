"""With `global` placement, Ada sends an edit just as her region is cut off. It is not confirmed, and she does not retry.
Bob reads the file elsewhere, and his edit of the same line lands. Ten seconds later the cut heals.

Without the fix: Ada's edit is saved at the heal, unchecked, and pushes out Bob's, which had landed ten seconds before.
What is right: an edit that lands so much later is held, and Bob's stays in the tree.
"""

import subprocess
import sys
import time

import ogv
from clusterlab import *

cluster = Cluster("--round-trips", "100,100,100")
urls = cluster.urls()
ada, bob = cluster.agent("ada", urls["west"]), cluster.agent("bob", urls["east"])
for attempt in range(20):
    path = f"f{attempt}"
    ada.land(ogv.create(path, "one\n"), message="start")
    bob.latest()
    time.sleep(1.1)
    change = ada.sign(ada.read(path).write("ada\n"), message="stalled")
    (ROOT / "change").write_bytes(bytes(change))
    code = f"""
import ogv, pathlib
repo = ogv.connect({urls["west"]!r}, key={str(ROOT / "ada.key")!r})
repo.read({path!r})
print(flush=True), input()
repo.send(ogv.Change(pathlib.Path({str(ROOT / "change")!r}).read_bytes()))"""
    sender = subprocess.Popen([sys.executable, "-c", code], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    sender.stdout.readline()
    cli("cluster", "cut", cluster.dir, "west")
    time.sleep(0.1 * (attempt % 4))
    sender.stdin.write(b"\n")
    sender.stdin.flush()
    time.sleep(0.1)
    sender.kill()  # Before it tries another region.
    time.sleep(2)
    bob.latest()
    file = bob.read(path)
    stalled = file.text == "one\n"
    if stalled:
        assert not bob.land(file.write("bob\n"), message="landed").held
        time.sleep(10)
        bob.latest()
        assert bob.read(path).text == "bob\n" and not bob.conflicts(path)
    cli("cluster", "heal", cluster.dir)
    time.sleep(4)
    end = bob.at(bob.latest())
    if stalled and any(op.message == "stalled" for op in end.log(path)):
        held = [c.author for conflict in end.conflicts(path) for c in conflict.contenders if not c.in_tree]
        verdict(end.read(path).text == "bob\n", f"the file is {end.read(path).text!r}, and held are {held}")
raise RuntimeError("no edit stalled in the partition")
