# Known issue: If several files of one node have thousands of open conflicts, each held edit costs up to 25 times as much. Decide them, or raise `cache_mib`. [broken promise]
"""Harm: broken promise. It is what `crowded-file-keeps-its-pace.py` tests, with more than one such file on a node. Files that were created
together are on one node.
Promise: architecture.md, "Indexes": the work for a file follows what has changed in it, and not how many conflicts it has.

Steps: a node has 64 MiB of caches, to keep the run short. In rounds, 16 writers make 250 stale edits of one line
to each of eight files, and each is held in a conflict of its own. Nobody decides them, up to 3,500 in each file.
Wrong: a held edit comes to cost the node over eight times what it did, and that goes on rising.
Right: the cost stays within that, as it does if the same 28,000 conflicts are in one file.

Cause: crates/view/src/content/cache.rs, `Tracked::weighed`. A crowded file's track counts as at most what fits in the cache, so that one
stays. Several put each other out, and each edit then builds its file's track again from a checkpoint.
CONTROL=1 makes all the edits in one file."""

from stress import *

(node,) = up({"east": 1}, "--cache-mib", 64)
repo, costs = ogv.connect(timeout=60), []
ada, names = ogv.connect(key=new_key("ada"), timeout=60), [f"hot{n}" for n in range(1 if CONTROL else 8)]
places = range(0, 3 * 2000 // len(names), 3)
repo.land(*(ogv.create(name, numbers(6000)) for name in names), message="Add")


def processor_seconds():
    ticks = Path(f"/proc/{node.process.pid}/stat").read_text().split()[13:15]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


has_run_away = lambda: len(costs) > 4 and min(costs[-2:]) > 8 * sorted(costs[:3])[1]
with ThreadPoolExecutor(16) as pool:
    while len(costs) < 14 and not has_run_away():
        ada.observe(repo.token)
        stale, turn = {name: ada.read(name) for name in names}, len(costs)
        for now in map(repo.read, names):
            repo.land(*(now.splice(n, n + 1, f"first {turn} {n}\n") for n in places), message="Edit")
        edits = [stale[name].splice(n, n + 1, f"late {turn} {n}\n") for n in places for name in names]
        before = processor_seconds()
        all(list(pool.map(lambda edit: ada.land(edit, message="Edit").held, edits))) or unset("a stale edit was not held")
        costs.append(round((processor_seconds() - before) / 2, 2))
verdict(not has_run_away(), f"ms of the node's time for a held edit, by 2,000 open conflicts in all: {costs}")
