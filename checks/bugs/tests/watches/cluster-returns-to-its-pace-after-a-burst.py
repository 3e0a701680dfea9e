# Runs alone: it measures a load.
"""Input: three nodes on two cores hold a fleet's 300 changes a second. For 25 s, a second fleet offers twenty times as many.
The bug was: a minute after that burst, under a third of the steady load landed, with a p99 of over a minute.
Right: the cluster is back at its pace."""

from clusterlab import *

RATE, SECONDS, BEFORE, AFTER = 300, 95, slice(2, 12), slice(80, 95)
cores = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, cores[:2])
cluster = Cluster("--nodes", "3", "--round-trips", "60,100,150")
os.environ["OGV_URL"] = ",".join(cluster.urls().values())
os.sched_setaffinity(0, cores[2:] or cores)

fleet = ["bench", "--shape=fleet", "--files=20000"]
steady = [*fleet, f"--rate={RATE}", f"--seconds={SECONDS}", "--clients=500"]
burst = [*fleet, f"--rate={20 * RATE}", "--seconds=25", "--clients=2000", "--seed=2"]
for load in (steady, burst):
    cli(*load, "--setup-only")
start, report = int(time.time()) + 10, ROOT / "report"
for load in ([*steady, f"--start-at={start}", f"--report={report}"], [*burst, f"--start-at={start + 12}"]):
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    atexit.register(subprocess.Popen([OGV, *load, "--no-digests"], **quiet).kill)
time.sleep(start + SECONDS + 2 - time.time())

landed = [step["landed_per_s"] for step in run("bench", "--merge", report)[1]["timeline"]]
before, after = (sum(landed[part]) / (part.stop - part.start) for part in (BEFORE, AFTER))
assert before > 0.8 * RATE, f"only {before:.0f} a second landed before the burst"
verdict(after > 0.9 * before, f"{before:.0f} a second before the burst, and {after:.0f} long after it")
