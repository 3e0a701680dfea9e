"""One node of three has a clock that is an hour slow. It goes by the others', and raises its alarm. Another node dies, and the
first is restarted.
Wrong: it now goes by its own clock, has no alarm though its one peer differs by an hour, and lands an expired key's change.
Right: the expired key is refused, also if its peer restarts too, so that neither has kept the time. An alarm is up.
CONTROL=1 leaves the clock alone.
"""

from clocklab import *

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


def after_restart(*nodes):
    c.kill(*nodes)
    c.start(*nodes)
    until(lambda: all(c.health(it) in ("recovering", "ready") for it in nodes), 60) or unset(
        "it did not come back"
    )
    return attempt(), bool(CONTROL or until(lambda: c.metrics("east-1").get("alarms"), 30))


c.kill("north-1")
got = after_restart("east-1"), after_restart("east-1", "west-1")
verdict(all(code != "landed" and has_alarm for code, has_alarm in got), got)
