"""A node whose clock is wrong goes by the others' also if it has started before them.

Three nodes all stop, as in a power cut. East comes back first, with its clock an hour behind. The others follow 16 s later.
As soon as all are ready, a key that expired before the outage is used in east.

Wrong: east's comparisons have backed off while it was alone, and it serves by its own clock until the next, up to 20 s
later. So the expired key lands a change, stamps are an hour out for good, and HTTP refuses a right clock for good.
Right: none of that happens.
CONTROL=1 starts east last.
"""

from storelab import *

library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or unset("libfaketime is not installed")
c = Cluster()
c.key("ada"), c.key("brief", "--expires", "2s")


def attempt(name, path):
    try:
        c.client(name, timeout=5).land(ogv.create(path, "text\n"), message="add")
        return "landed"
    except ogv.Error as error:
        return error.code


time.sleep(3)
attempt("brief", "a") == "forbidden" or unset("the key has not expired")
c.kill(*c.names)
c.env["east-1"] = {
    "LD_PRELOAD": library[0],
    "FAKETIME": "-1h",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "DONT_FAKE_MONOTONIC": "1",
}
first, then = (["east-1"], ["west-1", "north-1"])[:: -1 if CONTROL else 1]
c.start(*first)
time.sleep(16.5)
c.start(*then)
c.wait_ready() or unset("the cluster did not start")
time.sleep(3)  # This is no race with the start.

faults = ["an expired key has landed a change"] if attempt("brief", "b") == "landed" else []
if attempt("ada", "c") == "landed" and abs(off := c.client("ada").blame("c")[0].stamp / 1000 - time.time()) > 60:
    faults.append(f"a client with a right clock has its change stamped {off:+.0f} s from now")
if not (error := Http(c, "ada", "east-1")("latest").get("error", {"retryable": True}))["retryable"]:
    faults.append(f"HTTP got the final error {error['code']}")
verdict(not faults, faults or "the wrong clock did no harm")
