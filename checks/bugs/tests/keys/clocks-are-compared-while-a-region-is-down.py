"""Nodes go on comparing their clocks while one of three regions is down.

East has two nodes, and west and north one each. All clocks are ten minutes behind. North goes down, and the clocks are set
right. A node sees the same step when its machine wakes from ten minutes of suspension. Then east-2's clock is set an hour ahead.

Wrong: a node that has once heard three regions takes no comparison with fewer. So all keep the old time, although the three
clocks agree, and HTTP refuses a right clock for good. East-2's wrong clock raises no alarm.
Right: they take the new time, and east-2 raises an alarm.
CONTROL=1 leaves north up.
"""

from storelab import *

library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or unset("libfaketime is not installed")
c = Cluster(each=(2, 1, 1), start=False)


def set_clocks(offset, *nodes):
    for node in nodes:
        put("clock.new", offset)
        os.rename(ROOT / "clock.new", ROOT / f"{node}.clock")


for node in c.names:
    c.env[node] = {
        "LD_PRELOAD": library[0],
        "FAKETIME_TIMESTAMP_FILE": f"{ROOT}/{node}.clock",
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "DONT_FAKE_MONOTONIC": "1",
    }
set_clocks("-10m", *c.names)
c.start(*c.names)
c.wait_ready() or unset("the cluster did not start")
ada = Http(c, "ada", "east-1")
time.sleep(3)
CONTROL or c.kill("north-1")
set_clocks("+0", *c.names)
faults = []
if not until(lambda: "error" not in ada("latest"), 30, 1):  # Clocks are compared every 20 s.
    faults.append(f"30 s after all clocks were set right, HTTP gets {ada('latest')}")
set_clocks("+60m", "east-2")
if not until(lambda: "clock" in str(c.alarms().get("east-2")), 25, 1):
    faults.append("no alarm for a clock that is an hour ahead")
verdict(not faults, faults)
