# Benchmark: crates/view/tests/view/caches.rs
"""An operation costs no more as history grows, with caches of bounded size.

This is a model of the run at full size. Three regions take a thirtieth of `peak`, with its shares of the hot file and of checkouts.
The tree is small, so each file has its 53 operations in three minutes, and not in 44. The cache is 64 KiB for each file, as at full size.
The cost is counted in patches that the nodes reduce, which is about 4 on each node while the history is short. It must not double.

CONTROL=1 gives the nodes a cache that holds every track. It takes up to 220 s, on four cores.
"""

import re
import urllib.request

from clusterlab import *

FILES, SECONDS, MOST_GROWTH = 3000, 205, 2
EARLY, WINDOW, LAST = (3, 10), 8, 53  # In operations for each file.
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
os.environ["TOKIO_WORKER_THREADS"] = "2"
c = Cluster("--nodes", "3", "--round-trips", "60,100,150")
c.admin("down")
for file in Path(c.dir).glob("nodes/*/node.toml"):
    file.write_text(f"cache_mib = {4096 if CONTROL else FILES * 64 // 1024}\n" + file.read_text())
c.up()
os.environ["OGV_URL"] = ",".join(c.urls().values())
monitors = [re.findall(r'"monitor":"([^"]+)"', get(f"{c.dir}/nodes/{node}/node.log"))[-1] for node in c.nodes]


def sample():
    """The nodes' metrics, added up."""
    texts = (urllib.request.urlopen(f"http://{it}/metrics", timeout=30).read().decode() for it in monitors)
    rows = re.findall(r"^ogv_(\w+) (\S+)$", "".join(texts), re.MULTILINE)
    total = lambda name: sum(float(value) for each, value in rows if each == name)
    names = "view_operations view_reduced_patches_total cpu_seconds_total view_cached_tracks view_track_cache_bytes"
    return dict(zip(("saved", "patches", "cpu", "tracks", "bytes"), map(total, names.split())))


def cost(first, last):
    """Patches reduced on a node, for each operation that it took in between two ages of the tree."""
    a, b = (next(it for age, it in samples if age >= wanted) for wanted in (first, last))
    saved = b["saved"] - a["saved"]
    saved > 0 or unset("the metrics came too seldom")
    patches, cpu = ((b[name] - a[name]) / saved for name in ("patches", "cpu"))
    print(
        f"{first:2} to {last:2} operations a file: {patches:5.1f} patches and {cpu * 1e6:4.0f} µs for each;",
        end=" ",
    )
    print(f"a node has {b['tracks'] / 3:.0f} tracks in {b['bytes'] / 3 / 2**20:.0f} MiB")
    return patches


# A third of 3,000 a second, since a whole load makes at least one checkout a second.
load = ["bench", "--rate=3000", f"--files={FILES}"]
cli(*load, "--setup-only")
options = "--part=1/3", f"--seconds={SECONDS}", "--no-digests"
bench = spawn(OGV, *load, *options, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
start, end, samples, costs = sample(), time.time() + SECONDS, [], []
windows = [EARLY, *((last - WINDOW, last) for last in range(LAST, EARLY[1] + WINDOW - 1, -WINDOW)[::-1])]
while len(costs) < len(windows) and time.time() < end and bench.poll() is None:
    time.sleep(0.5)
    now = sample()
    # With its decisions and the steps of its claims, an operation of the load is about 1.25 that are saved.
    samples.append(((now["saved"] - start["saved"]) / 3 / 1.25 / FILES, now))
    if samples[-1][0] >= windows[len(costs)][1]:
        costs.append(cost(*windows[len(costs)]))
        if len(costs) > 2 and min(costs[-2:]) > MOST_GROWTH * costs[0]:
            break
has_grown = len(costs) > 2 and min(costs[-2:]) > MOST_GROWTH * costs[0]
has_grown or len(costs) >= len(windows) - 1 or unset(
    f"only {samples[-1][0]:.0f} operations a file landed in time"
)
verdict(not has_grown, f"an operation took {costs[0]:.1f} patches at first, and {costs[-1]:.1f} at the end")
