# Known issue: If shards move in a cluster of one region, changes to several files, `log` and `grep` fail until the move has ended. Rebalance at a quiet time. [crash or hang]
"""Harm: hang. In a cluster of one region, with every node up, moving shards stops most of the service until the move ends.
No change to several files lands, and `log`, `conflicts`, `grep`, `diff` and a checkout fail. That took 13 s with 100,000 files,
and it grows with the history. Adding a fourth node and rebalancing does the same. The balancer starts such moves by itself.

Promise: "A node serves its old share until the new ones are built" (docs/operating.md, `cluster rebalance`), and
"A view that loses shards keeps them until every node of its region serves its own" (docs/architecture.md, "Moving shards").

Steps: three nodes in one region have 40,000 files. `cluster rebalance --drain east-1` runs. Meanwhile clients that retry
for a second read single files, list the log and the conflicts, search, check out a small directory, and land a change to 24 files.
Wrong: nodes refuse the wide calls for over a second, again and again, while every single file can be read.
Right: no such refusal. CONTROL=1 leaves the move out.

Cause: `Peers::scatter` (node/src/cluster/scatter.rs) sends a node one call for all the shards that the new layout gives it.
`Views::covering` (node/src/views/set.rs) refuses the whole call, as some of those are still being gained. The rest of the
route is then tried, but the shards that the node has always had have no other node in the region, and it is not asked again for just those.
With several regions the calls go abroad instead, for as long as the move lasts.
"""

from collections import Counter

from desk import *

repo = up(3, 1)
cli("bench", "--setup-only", "--files", 40_000, "--clients", 64, "--rate", 100)
paths = [f"src/{n}" for n in range(24)]
create_apart(repo, dict.fromkeys(paths + [f"docs/{n}" for n in range(40)], "old\n"))
need(becomes_ready("c", 60), "the nodes are not ready")

calls = {
    "read": lambda it: [it.read(path) for path in paths],
    "log": lambda it: it.log(limit=3),
    "conflicts": lambda it: it.conflicts(),
    "grep": lambda it: it.grep("old", "src"),
    "checkout": lambda it: it.checkout("src"),
    "land": lambda it: it.land(*(it.read(path).append("new\n") for path in paths), message="Wide"),
}
clients = {name: ogv.connect(timeout=1) for name in calls}
command = ["sleep", 4] if CONTROL else [OGV, "cluster", "rebalance", ROOT / "c", "--drain", "east-1"]
began, moving = time.monotonic(), spawn(*command, stdout=subprocess.DEVNULL)
done, refused = Counter(), Counter()


def keep_calling(name):
    while moving.poll() is None:
        try:
            calls[name](clients[name])
            done[name] += 1
        except ogv.Error as error:
            # A busy machine may be slow to answer. Only the nodes' own refusals count.
            refused[name] += "no node answered within" not in str(error)
        time.sleep(0.1)


with ThreadPoolExecutor(len(calls)) as pool:
    list(pool.map(keep_calling, calls))
need(moving.returncode == 0, "the rebalance has failed")
out = {name: count for name, count in refused.items() if count}
verdict(not out, f"in {time.monotonic() - began:.1f} s, refused for a second each: {out}; answered: {dict(done)}")
