"""East's disk has stalled. Ada lands changes to two files in the far north, which is cut off just after it has told her that the
last has landed. Five seconds later, a backup is made in the west.
Wrong: it succeeds, and a cluster that is restored from it lacks her change. Right: it has that, or fails retryably.
CONTROL=1 leaves the disk alone.
"""

from storelab import *

c = Cluster(start=False)
put(f"{c.dir}/faults.toml", "format = 1\nversion = 1\ncut = []\nround_trips = [10, 500, 400]\n")
for node in c.names:  # Only a local node heeds that file.
    settings = Path(f"{c.dir}/nodes/{node}/node.toml")
    settings.write_text("local = true\n" + settings.read_text().replace("local = false\n", ""))
c.start(*c.names), c.wait_ready() or unset("the cluster did not start")
ada = c.client("ada", "north-1")
ada.land(ogv.create("a", "a\n"), ogv.create("b", "b\n"), message="Start")
CONTROL or c.inject("east-1", "fsync,fdatasync", "delay_enter=200s")
for turn in range(3):
    landed = ada.land(ogv.create(f"{turn}/a", "a\n"), ogv.create(f"{turn}/b", "b\n"), message="Add")
# As `ogv cluster cut` does, but sooner.
put(f"{c.dir}/faults.toml", 'format = 1\nversion = 2\ncut = ["north"]\nround_trips = [10, 500, 400]\n')
c.signal(signal.SIGHUP, *c.names)
landed.held and unset("the change is held")
time.sleep(5)
c.kill("north-1")  # A cut parts only the nodes, so a client could still ask there.
status, answer = run("bundle", "export", ROOT / "backup", "--url", c.url("west-1"), "--timeout", "8")
status and verdict(status == 75, answer)
restored = ogv.connect(cluster_up("restored", *ONE, "--restore", ROOT / "backup")[0]["url"])
paths = [it.path for it in restored.ls()]
verdict("2/a" in paths, paths)
