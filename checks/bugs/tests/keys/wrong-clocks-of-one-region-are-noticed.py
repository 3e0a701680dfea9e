"""Nodes whose clocks are wrong together, as when a region's time server is, go by the clocks of the others.

Nine nodes in three regions. The clocks of the three in west are set back ten minutes. The other six are right.
A key is granted in east for 3 s. Once it has expired, it is used in west.

Wrong: a node compares its clock only with the next four nodes, its own region's first. So no node raises an alarm, and
west keeps its time: the expired key reads and lands, stamps are ten minutes out, and HTTP refuses right clocks for good.
Right: west goes by the six others, and raises alarms.
CONTROL=1 has only one of west's clocks wrong.
"""

# Known issue: If all of one region's clocks are wrong together, no alarm is raised, and it can accept expired keys and record wrong times. [security]

from storelab import *

library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or unset("libfaketime is not installed")
c = Cluster(each=3, start=False)
wrong = ["west-1"] if CONTROL else ["west-1", "west-2", "west-3"]
for node in wrong:
    c.env[node] = {
        "LD_PRELOAD": library[0],
        "FAKETIME_TIMESTAMP_FILE": f"{ROOT}/clock",
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "DONT_FAKE_MONOTONIC": "1",
    }
put("clock", "+0")
c.start(*c.names)
c.wait_ready() or unset("the cluster did not start")
ada = c.client("ada")
ada.new_key(f"{ROOT}/brief.key", name="brief", expires=3)
put("clock.new", "-10m")
os.rename(f"{ROOT}/clock.new", f"{ROOT}/clock")
time.sleep(25)  # Clocks are compared every 20 s.
alarms = c.alarms()

faults = [] if alarms else [f"no alarm in 25 s, and `status --check` exits with {c.admin('status', '--check')[0]}"]


def attempt(name, node, path):
    try:
        c.client(name, node, timeout=5).land(ogv.create(path, "text\n"), message="add")
        return "landed"
    except ogv.Error as error:
        return error.code


attempt("brief", "east-1", "a") == "forbidden" or unset("the key has not expired")
if attempt("brief", "west-1", "b") == "landed":
    faults.append("a key that east refuses as expired has landed a change in west")
attempt("ada", "west-1", "c") == "landed" or unset("west takes no writes")
ada.latest()
if abs(off := ada.blame("c")[0].stamp / 1000 - time.time()) > 60:
    faults.append(f"a client with a right clock has its change stamped {off:+.0f} s from now")
if not (error := Http(c, "ada", "west-1")("latest").get("error", {"retryable": True}))["retryable"]:
    faults.append(f"HTTP got the final error {error['code']}")
verdict(not faults, faults or f"alarms on {sorted(alarms)}, and no harm")
