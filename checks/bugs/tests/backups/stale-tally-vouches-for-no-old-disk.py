"""West is down. East runs once with another /dev/shm, as in a container, and saves a file with north. Both stop.
East's older disk is put back, and east starts as it did at first, together with west.
Wrong: their answer is complete, and lacks the file. Right: it is incomplete until north is back."""

from storelab import *

c = Cluster()
serve = lambda *nodes: until(lambda: all(c.metrics(it).get("serving") for it in nodes), 40)
ogv.connect(c.url()).land(ogv.create("old", "text\n"), message="Start")
time.sleep(3)
c.kill("east-1", "west-1")
shutil.copytree(c.data("east-1"), ROOT / "older")

c.start("east-1", under=("unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /dev/shm && exec "$@"', "sh"))
serve("east-1") or unset("east does not serve")
ogv.connect(c.url("north-1")).land(ogv.create("new", "text\n"), message="Add")
c.kill("east-1", "north-1")

shutil.rmtree(c.data("east-1"))
os.rename(ROOT / "older", c.data("east-1"))
c.start("east-1", "west-1")
serve("east-1", "west-1") or unset("they do not serve")
ada = ogv.connect(c.url("west-1"))
ada.latest()
ada.complete and verdict(False, "the answer is complete, with", ada.ls())
c.start("north-1")
until_healed(ada)
verdict(ada.read("new").text == "text\n", ada.ls())
