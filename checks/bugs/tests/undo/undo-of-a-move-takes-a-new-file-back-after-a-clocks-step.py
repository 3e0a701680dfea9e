"""Ada moves a directory. The clock of the only node is then set back by a minute, Bob adds a file to the moved directory, and
Ada undoes her move.
Wrong: Bob's file stays behind, alone in the directory that has gone. Right: it goes back with the others.
CONTROL=1 leaves the clock alone.
"""

# Known issue: If the clock is set back after a directory's move, undoing that move leaves behind the files that were added in the time that repeats. [broken promise]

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
move = ada.land(ogv.move_directory("d", "e"), message="Move")
set_clock("+0")
c.client("bob").land(ogv.create("e/n", "n\n"), message="Add")
ada.latest()
result = ada.undo(move.op)
paths = [it.path for it in ada.ls()]
verdict(paths == ["d/a", "d/b", "d/n"], paths, result.left)
