"""Seats that have all restarted cannot tell whether their disks are old, until they have heard from a copy.

East's one seat saves a file, and west copies it. Both stop, and east starts on a snapshot from before that file.
The rest of west stays up, so every group answers.

Wrong: `latest` is complete without the file, and so is a backup.
Right: each has the file, or says that it is incomplete. Both are complete once the copy is back.
CONTROL=1 leaves the copy up.
"""

from storelab import *

c = Cluster((1, 3), "regional", ("east", "west"))
ada = c.client("ada")
ada.land(ogv.create("old", "text\n"), message="old")
until(lambda: os.path.exists(f"{c.data('east-1')}/packs/catalog"), 30) or unset("no catalog")
c.kill("east-1")
shutil.copytree(c.data("east-1"), ROOT / "snapshot")
c.start("east-1")
c.wait_ready() or unset("east did not start")
ada.land(ogv.create("new", os.urandom(100_000).hex()), message="new")
copies = until(lambda: [it for it in c.names[1:] if c.metrics(it)["store_bytes"] > 1e5], 30) or unset("no copy")

down = [] if CONTROL else copies
c.kill("east-1", *down)
shutil.rmtree(c.data("east-1"))
shutil.copytree(ROOT / "snapshot", c.data("east-1"))
c.start("east-1")
until(lambda: c.health("east-1") in ("ready", "recovering"), 40) or unset("east does not serve")
reader = c.client("ada")
has_all = lambda: "new" in [it.path for it in reader.at(reader.latest()).ls()]
if not has_all() and (reader.complete or not run("bundle", "export", "b", "--url", c.url(), "--timeout", "2")[0]):
    verdict(False, "an answer without the file was called complete")
c.start(*down)
verdict(until(lambda: has_all() and reader.complete, 40), "once the copy is back")
