"""Times reading a file and landing an edit on a branch against the same on main, through each interface.

Run it from the repository's root, with `ogv` on PATH: `python -m benches.branches`. It starts three nodes.
"""

import importlib
import os
import resource
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

ROUNDS = 6
CALLS = 25
LINES = [f"line {number}\n" for number in range(300)]


def processor_time(pids: list[int]) -> float:
    """Seconds that this process, its finished children and some others have run."""
    own = [resource.getrusage(who) for who in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN)]
    tasks = (task for pid in pids for task in Path(f"/proc/{pid}/task").glob("*/schedstat"))
    others = sum(int(task.read_text().split()[0]) for task in tasks) / 1e9
    return others + sum(each.ru_utime + each.ru_stime for each in own)


def compare(cluster: Any, way: Any, setup: Any) -> None:
    """Each round has a new branch and a new file, and takes main and the branch in turn."""
    scope = way.__name__
    paths = [f"{scope}/{number}" for number in range(2 * ROUNDS)]
    setup.land(dict.fromkeys(paths, "".join(LINES)))
    user = way(cluster, cluster.key("agent"), scope, cluster.directory)
    server = getattr(user, "process", None)
    pids = [node["pid"] for node in cluster.nodes] + ([server.pid] if server else [])
    taken: dict[tuple[str, bool], list[tuple[float, float]]] = defaultdict(list)
    for number, path in enumerate(paths):
        is_branch, lines = number % 2 == 1, list(LINES)
        user.switch(f"b/{path}" if is_branch else "main", start=is_branch)
        for call in range(CALLS):
            lines[10 * call] = f"edit {call}\n"
            user.read(path)
            for job, work, given in (("land", user.land, {path: "".join(lines)}), ("read", user.blame, path)):
                spent, began = processor_time(pids), time.perf_counter()
                work(given)
                taken[job, is_branch].append((time.perf_counter() - began, processor_time(pids) - spent))
    for job in ("read", "land"):
        main, branch = ([1000 * statistics.median(it) for it in zip(*taken[job, on])] for on in (False, True))
        print(f"{scope:12} {job}  {main[0]:6.2f} {branch[0]:6.2f}   {main[1]:6.2f} {branch[1]:6.2f}")
    if server:
        server.terminate()


def main() -> None:
    sys.path.append("crates/cli/tests/interfaces")
    ways = importlib.import_module("ways_in")
    with tempfile.TemporaryDirectory() as directory:
        cluster = importlib.import_module("conftest").Cluster(Path(directory))
        os.environ.update(cluster.home)
        try:
            print("Median ms, on main and on a branch: to the answer, and of processor in all")
            for name in sys.argv[1:] or ["CommandLine", "Python", "Mcp", "Http"]:
                compare(cluster, getattr(ways, name), ways.Python(cluster, cluster.key("agent")))
        finally:
            cluster.run("cluster", "down", cluster.directory / "cluster")


if __name__ == "__main__":
    main()
