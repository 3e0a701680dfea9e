"""East and west are close and north is far. Each sync takes 2.2 s in east and west, as on shared storage that is throttled.
Ada lands a change to two files in the north. Once she is told that it has landed, Bob asks the west for `latest`.
Wrong: it lacks her change, and calls itself complete. West's `Publish` counts as stalled by the time that it is synced, so
nobody waits for it, and as every seat is in reach nobody doubts it. North knows first that it is saved.
Right: `latest` has the change, or is incomplete. CONTROL=1 makes a sync take 0.6 s.
"""

from storelab import *

c = Cluster(start=False)
put(f"{c.dir}/faults.toml", "format = 1\nversion = 1\ncut = []\nround_trips = [10, 500, 400]\n")
for node in c.names:  # Only a local node heeds that file.
    settings = Path(f"{c.dir}/nodes/{node}/node.toml")
    settings.write_text("local = true\n" + settings.read_text().replace("local = false\n", ""))
c.start(*c.names), c.wait_ready() or unset("the cluster did not start")
ada, bob = c.client("ada", "north-1", timeout=90), c.client("bob", "west-1")
ada.land(ogv.create("a", "a\n"), ogv.create("b", "b\n"), message="Start")
for node in ("east-1", "west-1"):
    c.inject(node, "fsync,fdatasync", f"delay_enter={600 if CONTROL else 2200}ms")

for turn in range(8):
    landed = ada.land(ogv.create(f"{turn}/a", "a\n"), ogv.create(f"{turn}/b", "b\n"), message="Add")
    cut = bob.latest()
    is_complete = bob.complete
    landed.held and unset("the change is held")
    if is_complete and f"{turn}/a" not in [it.path for it in bob.at(cut).ls()]:
        verdict(False, f"latest lacks change {turn}")
verdict(True)
