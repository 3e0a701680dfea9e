# Known issue: If a machine is replaced while a second seat is down, and later returns with no reboot while the other two holders of the newest work are down, answers can lack that work. Keep a replaced machine off. [wrong answer]
"""West is down. East stops, and another machine takes its address and saves a file with north. Both stop. The first machine, which
has kept its disk and its memory, starts again, and so does west. To those two it all looks like a pause: see
journal/restarting-without-a-seat.md.
Wrong: their answer is complete, and lacks the file. Right: it is incomplete. CONTROL=1 reboots the first machine."""

from storelab import *

c = Cluster()
folder = Path(c.data("east-1")).parent
serve = lambda *nodes: until(lambda: all(c.metrics(it).get("serving") for it in nodes), 40)
ogv.connect(c.url()).land(ogv.create("old", "text\n"), message="Start")
until(lambda: all(Path(c.data(it), "packs/catalog").exists() for it in c.names), 30) or unset("no catalog")
c.kill("east-1", "west-1")

os.rename(folder, ROOT / "first-machine")
shutil.copytree(ROOT / "first-machine", folder, ignore=shutil.ignore_patterns("data"))
call_disks_new(folder)
c.start("east-1", under=("unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /dev/shm && exec "$@"', "sh"))
serve("east-1") or unset("the second machine does not serve")
ogv.connect(c.url("north-1")).land(ogv.create("new", "text\n"), message="Add")
c.kill("east-1", "north-1")

shutil.rmtree(folder)
os.rename(ROOT / "first-machine", folder)
CONTROL and clear_memory(c.data("east-1"))
c.start("east-1", "west-1")
serve("east-1", "west-1") or unset("they do not serve")
ada = ogv.connect(c.url("west-1"))
verdict(not until(lambda: ada.latest() and ada.complete, 10), "it is complete:", ada.complete)
