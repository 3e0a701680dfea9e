# Runs alone: its node must apply an attempt of its change within 1.5 s.
"""A wide change that may be made again lands, although one of its files is busy.

One node, and no fault. Bob raises a counter five times a second. Ada lands, with `remake`, a change to it and 40,000 other files.

Wrong: each trial is long, so the counter is tried again, when the 500 ms in which a remade edit may displace another are over.
The change is made again some twenty times, and is held after well over a minute.
Right: it lands. Release 0.4.0 made it again twice, and took 8 s.
CONTROL=1 has Bob stop once Ada has read the counter.
"""

from storelab import *

c = Cluster(regions=("east",))
ada, bob = c.client("ada", timeout=100), c.client("bob", timeout=100)
paths = [f"{n // 500}/{n}" for n in range(40_000)]
for first in range(0, len(paths), 10_000):
    ada.land(*(ogv.create(it, "0\n") for it in paths[first : first + 10_000]), message="start", each_file=True)
ada.land(ogv.create("counter", "0\n"), message="start")
bob.latest()
raised, remade = lambda file: file.write(f"{int(file.text) + 1}\n"), []


def count():
    while True:
        bob.land(raised(bob.read("counter")), message="count", remake=raised)
        if CONTROL:
            return
        time.sleep(0.2)


def remake(file):
    remade.append(file.path)
    len(remade) < 10 or verdict(False, f"made again ten times in {time.monotonic() - began:.0f} s")
    return raised(file)


edits, began = [raised(it) for it in ada.read_many(["counter", *paths])], time.monotonic()
threading.Thread(target=count, daemon=True).start()
held = ada.land(*edits, message="wide", remake=remake).held
verdict(not held, f"held={held}, made again {len(remade)} times in {time.monotonic() - began:.0f} s")
