#!/usr/bin/env python3
"""Compares ways to give files to the nodes of a region: the nodes that a change touches, and the busiest node's load.

shards-by-directory.py                  a model of the benchmark's tree and load
shards-by-directory.py GIT_DIRECTORY    the last 20,000 commits of a real repository
"""

import itertools
import random
import statistics
import subprocess
import sys
from collections import Counter
from collections.abc import Callable
from functools import cache
from hashlib import blake2b

NODES, SHARDS, SALTS = 12, 256, 20
HOMES: dict[str, Callable[[str], str]] = {
    "file": lambda path: path,
    "directory": lambda path: path.rpartition("/")[0],
    "first two names": lambda path: "/".join(path.split("/")[:2]),
}


def modelled() -> list[list[str]]:
    """Each change reads one more file of its project than it edits."""
    chance = random.Random(1)
    projects, files = (
        [*itertools.accumulate(n**-s for n in range(1, count + 1))] for count, s in ((3000, 0.8), (500, 0.6))
    )
    changes = []
    for project in chance.choices(range(3000), cum_weights=projects, k=200_000):
        count = 2 if chance.random() < 0.92 else chance.randint(3, 9)
        picked = chance.choices(range(500), cum_weights=files, k=count)
        changes.append([f"bench/{project}/{file % 20}/{file}" for file in picked])
    return changes


def committed(directory: str) -> list[list[str]]:
    command = [
        "git",
        "-C",
        directory,
        "log",
        "-20000",
        "--no-merges",
        "--no-renames",
        "--name-only",
        "--format=%x00",
    ]
    log = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    return [paths for commit in log.split("\0") if (paths := commit.split())]


@cache
def node(home: str, salt: int) -> int:
    return blake2b(f"{salt} {home}".encode()).digest()[0] * NODES // SHARDS


def main() -> None:
    changes = committed(sys.argv[1]) if sys.argv[1:] else modelled()
    touches = Counter(path for paths in changes for path in paths)
    print(f"{len(changes)} changes, {len(touches)} paths, {NODES} nodes")
    for name, home in HOMES.items():
        calls = statistics.fmean(len({node(home(path), 0) for path in paths}) for paths in changes)
        homes = Counter[str]()
        for path, count in touches.items():
            homes[home(path)] += count
        busiest = []
        for salt in range(SALTS):
            loads = Counter[int]()
            for key, count in homes.items():
                loads[node.__wrapped__(key, salt)] += count
            busiest.append(max(loads.values()) * NODES / touches.total())
        print(
            f"by {name:16} {calls:.2f} nodes a change; busiest node {statistics.median(busiest):.2f} times the mean, at worst {max(busiest):.2f}"
        )


if __name__ == "__main__":
    main()
