# Runs alone: it measures a load.
"""A light load runs on three nodes. After 8 s every sync begins to take 100 ms, so that landings are slow and uneven.
Wrong: the nodes take that for an overload, and let so few calls in that a backlog grows without end.
Right: each landing takes longer, and all of the load lands. CONTROL=1 leaves the disks alone.
"""

from storelab import *

RATE, SECONDS = 400, 32
c = Cluster(start=False)
c.env = dict.fromkeys(c.names, slowing_syncs(ROOT / "slow", 100))
c.start(*c.names)
c.wait_ready() or unset("the cluster did not start")
load = ["bench", "--url", c.url(), f"--rate={RATE}", "--files=5000", f"--seconds={SECONDS}"]
cli(*load, "--setup-only")
start, report = int(time.time()) + 3, f"{ROOT}/report.jsonl"
spawn(OGV, *load, "--no-digests", f"--start-at={start}", f"--report={report}", stdout=subprocess.DEVNULL)
time.sleep(start + 8 - time.time())
CONTROL or put("slow", "")
time.sleep(start + SECONDS + 1.5 - time.time())
timeline = run("bench", "--merge", report)[1]["timeline"][:SECONDS]
rates = [second["landed_per_s"] for second in timeline]
say("landed:", *map(round, rates))
sum(rates[2:8]) / 6 >= 0.9 * RATE or unset("the load did not hold before the disks were slowed")
is_slow = max(second["p50_ms"] or 0 for second in timeline[10:]) >= 100
is_slow or CONTROL or unset("the disks were not slowed")
verdict(sum(rates[8:]) / (SECONDS - 8) >= 0.88 * RATE, "the share that landed on slow disks")
