"""Nine nodes in three replica groups. West-1 is cut off from its group just as a program posts edits there, which are not confirmed.
Ada lands edits of the same lines. Seconds later the cut heals, while north-1's own log and the disks of the other groups stall.
The late edits displace Ada's, and those nodes cannot save their holds. On top of each late edit, Cy posts a change to two files.
The disks then recover.
Wrong: Ada's edits, which had landed long before, stay in conflicts. Right: they are back in the tree.
CONTROL=1 stalls no disk."""

# Known issue: If an edit stalls in a fault, other nodes' disks stall too, and a change to several files lands on that edit, newer work on its lines stays in a conflict. Decide the conflict. [broken promise, race]

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from storelab import *

c = Cluster(each=3, proxied=True)
ada, bot, cy = c.client("ada"), Http(c, "bot", "west-1"), Http(c, "cy", "east-1")
paths = [f"f{n}" for n in range(32)]  # So many that some are served by no node of the first group.
for path in paths:
    ada.land(ogv.create(path, "old\n"), message="start")
north = Http(c, "cy", "north-1")
north("operations", {"operations": north.draft(create=[{"path": "north", "text": "only in north's log\n"}])})
own = [it for it in c.logs("north-1") if b"only in north's log" in Path(it).read_bytes()] or unset("north-1 has no log")
hers = [ada.sign(it.write("ada\n"), message="edit") for it in ada.read_many(paths)]
time.sleep(1.1)  # Of two rivals, the one that was signed in a later second wins.
late = [op for it in paths for op in bot.draft(change=[{"path": it, "at": ada.latest(), "text": "bot\n"}])]
c.wires.blocked |= {("west-1", "east-1"), ("west-1", "north-1")}
"error" in bot("operations", {"operations": late}) or unset("west took a write")
any(ada.send(it).held for it in hers) and unset("Ada's edit was held")
time.sleep(4)  # Well past the two seconds in which edits may race.

slow = [] if CONTROL else [it for it in c.names if not it.endswith("-1")]
stalls = [c.inject(it, "fsync,fdatasync", "delay_enter=100s") for it in slow]
CONTROL or stalls.append(c.inject("north-1", "fsync,fdatasync", "delay_enter=100s", *own))
c.wires.blocked.clear()
displaced = lambda: ada.latest() and [it.path for it in ada.read_many(paths) if it.text != "ada\n"]
is_saved = lambda: ada.latest() and ada.conflicts()
until(is_saved, 40, 0.02) or unset("the late edits were not sealed")
seen = ada.latest()


def build_on(path):
    change = {"change": [{"path": path, "at": seen, "text": "cy\n"}], "create": [{"path": f"cy/{path}", "text": "cy\n"}]}
    return told(cy("operations", {"operations": cy.draft(**change), "outcome": True}))


targets = [it.path for it in ada.at(seen).read_many(paths) if it.text == "bot\n"]
answers = Counter(ThreadPoolExecutor(len(paths)).map(build_on, targets))
for stall in stalls:
    stall.terminate(), stall.wait()
until_healed(ada)
verdict(until(lambda: not displaced(), 10), f"Cy was told {dict(answers)}; Ada's edits are out of", displaced())
