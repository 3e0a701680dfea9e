#!/usr/bin/env python3
"""Times what must not grow, through the installed `ogv` package, on a new local cluster. Checks every answer.

growth.py conflicts 10 1000 10000     landing, showing and deciding, beside that many conflicts in the file
growth.py undo 0 1000 10000           landing a change and undoing it, after that many edits to its files
"""

import argparse
import asyncio
import statistics
import time
from collections import defaultdict
from collections.abc import Awaitable
from pathlib import Path
from typing import TypeVar

import ogv
from harness import BUILT, Cluster, local_cluster

T = TypeVar("T")
REPEATS, LINES, UNDONE_FILES = 21, 3000, 3


def source(lines: int) -> str:
    return "".join(f"let value_{number} = compute();\n" for number in range(lines))


class Timer:
    def __init__(self) -> None:
        self.times: dict[str, list[float]] = defaultdict(list)

    async def time(self, name: str, call: Awaitable[T]) -> T:
        began = time.perf_counter()
        result = await call
        self.times[name].append(time.perf_counter() - began)
        return result

    def __str__(self) -> str:
        return ", ".join(f"{name} {1e3 * statistics.median(it):.1f} ms" for name, it in self.times.items())


async def conflicts(repo: ogv.AsyncRepository, others: ogv.AsyncRepository, count: int) -> Timer:
    """The others contest every third line, and leave the first lines to the timed agent."""
    path, timer, places = f"conflicts/{count}", Timer(), range(10, LINES, 3)
    await others.land(ogv.create(path, source(LINES)), message="Start")
    for first in range(0, count, len(places)):
        file = await others.read(path)
        for side in range(2):
            edits = (file.splice(at, at + 1, f"{side} {it}\n") for at, it in zip(places, range(first, count)))
            await asyncio.gather(*(others.land(edit, message="Contest") for edit in edits))
    for repeat in range(REPEATS):
        await repo.latest()
        file = await timer.time("read", repo.read(path))
        assert file.open_conflicts == count
        await timer.time("land", repo.land(file.splice(1, 2, f"first {repeat}\n"), message="First"))
        held = await timer.time("land held", repo.land(file.splice(1, 2, "second\n"), message="Second"))

        async def show() -> tuple[ogv.Conflict, list[str | None]]:
            [conflict] = await repo.conflicts(path, mine=True)
            return conflict, [side.text for each in conflict.contenders for side in each.sides]

        conflict, sides = await timer.time("show", show())
        assert held.held and sides == [f"first {repeat}\n", "second\n"]
        await timer.time("decide", repo.decide(conflict, keep=held.op))
        assert (await repo.read(path, 1, 2)).text == "second\n"
    return timer


async def undo(repo: ogv.AsyncRepository, others: ogv.AsyncRepository, age: int) -> Timer:
    paths, timer, places = [f"undo/{age}/{at}" for at in range(UNDONE_FILES)], Timer(), range(10, 200, 3)
    await others.land(*(ogv.create(path, source(200)) for path in paths), message="Start")
    for path in paths:
        for first in range(0, age, len(places)):
            file = await others.read(path)
            edits = (file.splice(at, at + 1, f"edit {it}\n") for at, it in zip(places, range(first, age)))
            await asyncio.gather(*(others.land(edit, message="Age") for edit in edits))
    await repo.latest()
    for _ in range(REPEATS):
        for kind, chosen in [("one file", paths[:1]), (f"{UNDONE_FILES} files", paths)]:
            files = [await repo.read(path) for path in chosen]
            edits = (file.splice(1, 3, "new\n") for file in files)
            landed = await timer.time(f"land {kind}", repo.land(*edits, message="Change"))
            await timer.time(f"undo {kind}", repo.undo(landed.op))
            assert [(await repo.read(path)).text for path in chosen] == [file.text for file in files]
    return timer


async def measure(cluster: Cluster, job: str, sizes: list[int]) -> None:
    keys = cluster.keys(["timed", "others"])
    repo, others = [await ogv.connect_async(cluster.url(0), key=key, timeout=300) for key in keys]
    for size in sizes:
        print(f"{size}:", await {"conflicts": conflicts, "undo": undo}[job](repo, others, size), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("job", choices=["conflicts", "undo"])
    parser.add_argument("sizes", type=int, nargs="+")
    parser.add_argument("--ogv", type=Path, default=BUILT, help="the binary that runs the nodes")
    options = parser.parse_args()
    with local_cluster(options.ogv) as cluster:
        asyncio.run(measure(cluster, options.job, options.sizes))


if __name__ == "__main__":
    main()
