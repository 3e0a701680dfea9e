"""On a branch, Ada moves d to e. The clock of the only node is set back by a minute, and she moves e to f. Bob then adds a file
to d, from a read that he made before both moves.
Wrong: it stops half way, in the directory e that has gone. Right: it follows both moves, as on main.
CONTROL=1 leaves the clock alone.
"""

# Known issue: If the clock is set back between two moves of a directory on a branch, a late new file follows only the first. [wrong answer]

from storelab import *

library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or unset("libfaketime is not installed")
FAKED = {
    "LD_PRELOAD": library[0],
    "FAKETIME_TIMESTAMP_FILE": f"{ROOT}/clock",
    "FAKETIME_NO_CACHE": "1",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "DONT_FAKE_MONOTONIC": "1",
}


def set_clock(offset):
    put("clock.new", "+0" if CONTROL else offset)
    os.rename(ROOT / "clock.new", ROOT / "clock")


c = Cluster(regions=("east",), start=False)
set_clock("+60")
c.env["east-1"] = FAKED
c.start("east-1")
c.wait_ready() or unset("the node did not start")
ada = c.client("ada")
ada.land(ogv.create("d/a", "a\n"), ogv.create("d/b", "b\n"), message="Start")
ada.start_branch("b")
bob = c.client("bob")
before = bob.on("b").at(bob.latest())
ada.on("b").land(ogv.move_directory("d", "e"), message="Move")
set_clock("+0")
c.client("ada").on("b").land(ogv.move_directory("e", "f"), message="Move")
before.land(ogv.create("d/n", "n\n"), message="Add")
paths = [it.path for it in c.client("ada").on("b").ls()]
verdict(paths == ["f/a", "f/b", "f/n"], paths)
