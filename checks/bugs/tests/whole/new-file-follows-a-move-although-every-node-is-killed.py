"""Input: Eve moves many directories while Wes sends a new file to each, and every node is killed in the middle of that.
Right: once they are back, no moved directory has a file. Each file that was saved is in the tree after the conflicts are kept."""

import contextlib
import threading

from clusterlab import *

NODES, COUNT = ("east-1", "west-1", "north-1"), 24
c = Cluster("--nodes", "3", "--regions", "3")
c.fill({f"src{n}/a": "a\n" for n in range(COUNT)})
eve, wes = c.client("eve", timeout=3), c.client("wes", "west-1", timeout=3)
until_healed(eve, wes)
moves = [eve.sign(ogv.move_directory(f"src{n}", f"lib{n}"), message="Move") for n in range(COUNT)]
files = [wes.sign(ogv.create(f"src{n}/new", "new\n"), message="Add") for n in range(COUNT)]
together, saved = threading.Barrier(2), []


def send(client, changes, done):
    with contextlib.suppress(ogv.Error, threading.BrokenBarrierError):
        for n, change in enumerate(changes):
            together.wait(5)
            time.sleep(n / 500 * (client is wes))
            client.send(change)
            done.append(n)


threads = [threading.Thread(target=send, args=it) for it in ((eve, moves, []), (wes, files, saved))]
[it.start() for it in threads]
until(lambda: len(saved) >= COUNT // 2, 60, pause=0.005) or unset("too little was sent")
c.kill(*NODES)
[it.join() for it in threads]
c.start(*NODES)
until(lambda: c.is_ready(*NODES), 60) or unset("the nodes are not ready")
cy = c.client("cy")
cy.latest()
before = tree(cy)
behind = [n for n in range(COUNT) if f"lib{n}/a" in before and f"src{n}/new" in before]
for conflict in cy.conflicts():
    conflict.kind == "path_taken" and cy.decide(conflict, keep_all=True)
after = tree(cy)
apart = [n for n in saved if not any(f"{d}{n}/a" in after and f"{d}{n}/new" in after for d in ("src", "lib"))]
verdict(not behind and not apart and "lib0/a" in after, behind, apart)
