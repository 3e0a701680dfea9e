"""Two of three seats start before their volumes are mounted, and copy from the third. That one goes down, and Ada lands a file.
Wrong: it is acknowledged, and is gone once the volumes are mounted. Right: it is refused, or it stays. CONTROL=1 keeps the third up."""

from storelab import *

c, late = Cluster(), ("east-1", "west-1")
ogv.connect(c.url()).land(ogv.create("first", "text\n"), message="Start")
c.kill(*late)
for node in late:
    os.rename(c.data(node), ROOT / f"volume-{node}")
c.start(*late)
until(lambda: all(c.health(it) == "ready" or c.metrics(it).get("alarms") for it in late), 40) or unset(
    "no start"
)
CONTROL or c.kill("north-1")
put("files/second", "text\n")
execute("import", "files", "--url", c.url(), "--timeout", "10").returncode and verdict(True, "it is refused")
c.kill(*c.names)
for node in late:
    shutil.rmtree(c.data(node))
    os.rename(ROOT / f"volume-{node}", c.data(node))
c.start(*c.names)
c.wait_ready() or unset("the cluster did not start on its volumes")
repo = ogv.connect(c.url())
paths = [it.path for it in repo.at(repo.latest()).ls()]
verdict(paths == ["first", "second"], paths, c.alarms())
