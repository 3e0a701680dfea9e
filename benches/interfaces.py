"""Times each interface on one file that has many open conflicts: landing beside them, and showing and deciding one.

Usage: interfaces.py OPEN_CONFLICTS...   with `ogv` on PATH and the Python package installed. Every answer is checked.
"""

import os
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from importlib import import_module
from pathlib import Path
from typing import Any

import ogv

ROOT = Path(__file__).parents[1]
sys.path[:0] = [str(ROOT), str(ROOT / "crates/cli/tests/interfaces")]
# The tests have each interface behind the same calls.
ways, conftest = import_module("ways_in"), import_module("conftest")
ROUNDS = 9
LINES = 30_000


def timed(times: list[float], call: Callable[..., Any], *args: Any, **options: Any) -> Any:
    began = time.perf_counter()
    answer = call(*args, **options)
    times.append(1000 * (time.perf_counter() - began))
    return answer


def crowd(repo: ogv.Repository, path: str, count: int) -> None:
    """A file with a conflict on every third line, from its start."""
    repo.land(
        ogv.create(path, "".join(f"value_{number} = 0\n" for number in range(LINES + 99))), message="Start"
    )
    file = repo.read(path)
    for number in range(0, 3 * count, 3):
        for value in (1, 2):
            repo.land(file.splice(number, number + 1, f"value_{number} = {value}\n"), message="Contend")


def measure(cluster: Any, directory: Path, count: int) -> None:
    scope, repo = f"open-{count}", ogv.connect(cluster.url, key=cluster.key("crowd"))
    path = f"{scope}/values.py"
    crowd(repo, path, count + 4 * ROUNDS)
    ids = [conflict.id for conflict in repo.conflicts(path)]
    for number, way in enumerate([ways.Python, ways.Mcp, ways.Http, ways.CommandLine]):
        me = way(cluster, cluster.key("timed"), scope, directory / f"{scope}-{number}")
        times: dict[str, list[float]] = {"land": [], "show": [], "decide": []}
        for turn in range(ROUNDS):
            line = LINES + 1 + 2 * (number * ROUNDS + turn)
            me.read(path)
            assert not timed(
                times["land"], me.edit_line, path, line, f"value_{line} = 0", f"value_{line} = 9"
            ).held
            conflict = timed(times["show"], me.conflict, ids.pop())
            assert not timed(times["decide"], me.decide, conflict, keep="tree").held
        medians = ", ".join(f"{job} {statistics.median(each):5.1f} ms" for job, each in times.items())
        print(f"{count:6} open, {way.__name__:11}: {medians}", flush=True)
        if process := getattr(me, "process", None):
            process.terminate()
    assert len(repo.at(repo.latest()).conflicts(path)) == count


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        cluster = conftest.Cluster(Path(directory))
        os.environ.update(cluster.home)
        try:
            for count in sys.argv[1:]:
                measure(cluster, Path(directory), int(count))
        finally:
            cluster.run("cluster", "down", Path(directory, "cluster"))


if __name__ == "__main__":
    main()
