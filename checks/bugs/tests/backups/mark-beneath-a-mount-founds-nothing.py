"""An admin runs `--new-disk` before the volumes are mounted, and so has to run it again on them. Later all seats start before their volumes.
Wrong: the marks on the mount points found the group again, and it acknowledges a write that the volumes hide. Right: it takes none."""

from storelab import *

c = Cluster(start=False)
call_disks_new(*planned_folders(c.dir))
for node in c.names:
    os.rename(c.data(node), ROOT / f"beneath-{node}")
c.start(*c.names)
c.wait_ready() or unset("the cluster did not start")
ogv.connect(c.url()).land(ogv.create("first", "text\n"), message="Start")
c.kill(*c.names)
for node in c.names:
    os.rename(c.data(node), ROOT / f"volume-{node}")
    os.rename(ROOT / f"beneath-{node}", c.data(node))
c.start(*c.names)
until(lambda: all(c.health(it) == "ready" or c.metrics(it).get("alarms") for it in c.names), 40) or unset(
    "no start"
)
put("files/second", "text\n")
written = execute("import", "files", "--url", c.url(), "--timeout", "5")
verdict(written.returncode == 75, written.returncode, written.stderr)
