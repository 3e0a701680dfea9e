"""One node of three has a clock that is an hour slow. It goes by the others', and raises its alarm. Another node dies, and the
first is restarted.
Wrong: it now goes by its own clock, has no alarm though its one peer differs by an hour, and lands an expired key's change.
Right: the expired key is refused. CONTROL=1 leaves the clock alone.
"""

# Known issue: A node with a wrong clock that restarts while one of three is down goes by that clock, with no alarm. An expired key then reads and writes there. [security]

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


c = Cluster(start=False)
set_clock("-1h")
c.env["east-1"] = FAKED
c.start("west-1", "north-1", "east-1")
c.wait_ready() or unset("the cluster did not start")
CONTROL or until(lambda: c.metrics("east-1").get("alarms"), 60) or unset("no alarm")
ogv.connect(c.url("west-1")).new_key(f"{ROOT}/brief.key", name="brief", expires=5)


def attempt():
    try:
        repo = c.client("brief", timeout=5)
        return repo.land(ogv.create(f"f{time.time()}", "text\n"), message="Add") and "landed"
    except ogv.Error as error:
        return error.code


until(lambda: attempt() == "forbidden", 40, 1) or unset("the key did not expire")
c.kill("north-1", "east-1")
c.start("east-1")
until(lambda: c.health("east-1") in ("recovering", "ready"), 60) or unset("it did not come back")
time.sleep(3)
got = attempt()
verdict(got != "landed", got, "with alarms:", c.metrics("east-1").get("alarms"))
