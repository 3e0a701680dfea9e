"""East and west are close, north is far, and east's disk is slow. Ada lands a change to two files in the north. Once she is
told that it has landed, Bob asks the west for `latest`, or makes a tag there.
Wrong: both lack her change, and `latest` calls itself complete. North has voted for west's `Publish`, and so knows that it is
saved before any other node does. Right: both have all that was acknowledged. CONTROL=1 leaves the disk alone.
"""

from storelab import *

c = Cluster(start=False)
put(f"{c.dir}/faults.toml", "format = 1\nversion = 1\ncut = []\nround_trips = [10, 500, 400]\n")
for node in c.names:  # Only a local node heeds that file.
    settings = Path(f"{c.dir}/nodes/{node}/node.toml")
    settings.write_text("local = true\n" + settings.read_text().replace("local = false\n", ""))
c.start(*c.names), c.wait_ready() or unset("the cluster did not start")
ada, bob = c.client("ada", "north-1"), c.client("bob", "west-1")
ada.land(ogv.create("a", "a\n"), ogv.create("b", "b\n"), message="Start")
CONTROL or c.inject("east-1", "fsync,fdatasync", "delay_enter=800ms")

faults = []
for turn in range(8):
    landed = ada.land(ogv.create(f"{turn}/a", "a\n"), ogv.create(f"{turn}/b", "b\n"), message="Add")
    cut = bob.tag(f"v{turn}") if turn % 2 else bob.latest()
    is_complete = bob.complete
    landed.held and unset("the change is held")
    if is_complete and f"{turn}/a" not in [it.path for it in bob.at(cut).ls()]:
        faults.append(f"{'the tag' if turn % 2 else 'latest'} lacks change {turn}")
verdict(not faults, faults)
