"""The disks of two of three seats stop answering: their syncs neither fail nor return. For 45 s, no write is confirmed.
Wrong: every node stays `ready`, with no alarm and no log line. /healthz answers 200, and `cluster status --check` succeeds.
Right: an alarm, as the manual promises after 15 s for a group with no majority. `CONTROL=1` kills those two nodes instead."""

from storelab import *

c = Cluster()
ada = c.client("ada", "north-1", timeout=3)
ada.land(ogv.create("first", "text\n"), message="Start")
for node in ("east-1", "west-1"):
    c.kill(node) if CONTROL else c.inject(node, "fsync,fdatasync", "delay_enter=300s")


def is_noticed():
    with contextlib.suppress(ogv.Error):
        unset(f"it was confirmed: {ada.land(ogv.create(f'at{time.time_ns()}', 'text'), message='Add')}")
    return c.alarms()


alarms = until(is_noticed, 45)
stalled = ("east-1", "west-1")
until(lambda: CONTROL or set(stalled) <= set(c.alarms()), 10)
health = {node: c.page(node, "healthz")[0] for node in c.names}
check = c.admin("status", "--check")[0]
is_shown = CONTROL or all(health[it] == 503 and c.metrics(it)["store_write_wait_seconds"] > 15 for it in stalled)
verdict(alarms and check and is_shown, alarms, health, "`status --check` exits with", check)
