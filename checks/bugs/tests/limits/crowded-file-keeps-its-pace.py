"""Steps: a node has 256 MiB of caches. In rounds, 16 writers make 1,000 stale edits of one line each to a file of 3,000 lines,
and each is held in a conflict of its own. Nobody decides them, up to 25,000.
Wrong: up to about 17,000 open conflicts a held edit costs the node the same. Within 5,000 more it costs twenty times as much,
and goes on rising, so a file whose deciders have fallen that far behind can no longer take the load that it held. With 4 GiB of
caches the same begins at about 62,000.
Right: the cost of a held edit stays within eight times what it was.
CONTROL=1 gives the node 4 GiB of caches."""

# Known issue: Beyond about 17,000 open conflicts in one file, with 256 MiB of caches, held edits become sharply slower. [crash or hang]

from stress import *

(node,) = up({"east": 1}, "--cache-mib", 4096 if CONTROL else 256)
repo = ogv.connect(timeout=60)
repo.land(ogv.create("hot", numbers(3000)), message="Add")
ada, places, costs = ogv.connect(key=new_key("ada"), timeout=60), range(0, 3000, 3), []


def processor_seconds():
    ticks = Path(f"/proc/{node.process.pid}/stat").read_text().split()[13:15]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


has_run_away = lambda: len(costs) > 10 and min(costs[-2:]) > 8 * sorted(costs[:10])[5]
with ThreadPoolExecutor(16) as pool:
    while len(costs) < 25 and not has_run_away():
        ada.observe(repo.token)
        now, stale, turn = repo.read("hot"), ada.read("hot"), len(costs)
        repo.land(*(now.splice(n, n + 1, f"first {turn} {n}\n") for n in places), message="Edit")
        land = lambda n: ada.land(stale.splice(n, n + 1, f"late {turn} {n}\n"), message="Edit").held
        before = processor_seconds()
        all(list(pool.map(land, places))) or unset("a stale edit was not held")
        costs.append(round(processor_seconds() - before, 2))
verdict(not has_run_away(), f"ms of the node's time for a held edit, by thousands of open conflicts: {costs}")
