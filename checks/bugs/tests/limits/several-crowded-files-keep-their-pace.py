"""The work for a file follows what has changed in it, and not how many conflicts it has, also if a node has several crowded files.

A node has 16 MiB of caches. In rounds, 16 writers make 100 stale edits of one line to each of eight files, and each is held in a
conflict of its own. Nobody decides them, up to 1,000 in each file. Their tracks must not put each other out of memory, so the node
reduces only a few patches for each held edit, at the end as at first. CONTROL=1 makes all the edits in one file."""

from stress import *

EDITS, ROUNDS, MOST_PATCHES = 800, 10, 6
(node,) = up({"east": 1}, "--cache-mib", 16)
repo, costs = ogv.connect(timeout=60), []
ada, names = ogv.connect(key=new_key("ada"), timeout=60), [f"hot{n}" for n in range(1 if CONTROL else 8)]
places = range(0, 3 * EDITS // len(names), 3)
repo.land(*(ogv.create(name, numbers(3 * EDITS)) for name in names), message="Add")
has_run_away = lambda: len(costs) > 2 and min(costs[-2:]) > MOST_PATCHES
with ThreadPoolExecutor(16) as pool:
    while len(costs) < ROUNDS and not has_run_away():
        ada.observe(repo.token)
        stale, turn = {name: ada.read(name) for name in names}, len(costs)
        for now in map(repo.read, names):
            repo.land(*(now.splice(n, n + 1, f"first {turn} {n}\n") for n in places), message="Edit")
        edits = [stale[name].splice(n, n + 1, f"late {turn} {n}\n") for n in places for name in names]
        before = node.metrics()["view_reduced_patches_total"]
        all(list(pool.map(lambda edit: ada.land(edit, message="Edit").held, edits))) or unset(
            "a stale edit was not held"
        )
        costs.append(round((node.metrics()["view_reduced_patches_total"] - before) / EDITS, 2))
verdict(not has_run_away(), f"patches reduced for a held edit, by {EDITS} open conflicts in all: {costs}")
