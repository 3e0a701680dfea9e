#!/usr/bin/env python3
"""Replays a Git history, gives each file a shard at its birth in several ways, and counts the nodes that changes touch.

benches/shards-by-birth.py GIT_DIRECTORY [FILES_IN_A_RUN]
"""

import bisect
import os
import random
import statistics
import subprocess
import sys
from collections import Counter

RUN = int(sys.argv[2]) if sys.argv[2:] else 512
JUDGED, SHARDS, STRIDE = 4000, 256, 159
WAYS = ("apart", "runs", "runs, imported afresh", "runs, beside the nearest", "runs, beside an edited one")
# Each of its lines is a kind of change, and one path or two.
Commit = list[list[str]]


def history(repository: str) -> list[Commit]:
    command = ["git", "-C", repository, "log", "--first-parent", "-m", "--reverse", "-M100%", "--name-status"]
    log = subprocess.check_output([*command, "--format=%x00"], text=True, errors="replace")
    return [[line.split("\t") for line in commit.split("\n") if line] for commit in log.split("\0")]


def nearest(paths: list[str], path: str) -> tuple[str, str]:
    """What it has in common with `path`, and itself."""
    return max(((os.path.commonprefix([it, path]), it) for it in paths), key=lambda it: len(it[0]))


def replay(commits: list[Commit], way: str, chance: random.Random) -> list[list[int]]:
    """The shards of each of the last changes."""
    homes: dict[str, int] = {}
    paths: list[str] = []
    sizes: Counter[int] = Counter()
    changes, start = [], len(commits) - JUDGED
    for number, commit in enumerate(commits):
        if number == start and "afresh" in way:
            homes = {path: at // RUN * STRIDE % SHARDS for at, path in enumerate(paths)}
        born = [it[1] for it in commit if it[0] == "A"]
        edited = [it[1] for it in commit if it[0] == "M" and it[1] in homes]
        touched = [homes[it[1]] for it in commit if it[0] != "A" and it[1] in homes]
        home = chance.randrange(SHARDS)
        if born and paths and "nearest" in way:
            at = bisect.bisect(paths, born[0])
            shard = homes[nearest(paths[max(at - 1, 0) : at + 1], born[0])[1]]
            home = shard if sizes[shard] < 2 * max(RUN, len(paths) / SHARDS) else home
        if born and edited and "edited" in way:
            common, beside = nearest(edited, born[0])
            home = homes[beside] if "/" in common else home
        for kind, *names in commit:
            if kind[0] in "DR" and names[0] in homes:
                shard = homes.pop(names[0])
                paths.pop(bisect.bisect_left(paths, names[0]))
                sizes[shard] -= kind == "D"
                if kind[0] == "R":
                    homes[names[1]] = shard
                    bisect.insort(paths, names[1])
        for index, path in enumerate(born):
            homes[path] = (home + STRIDE * (index if way == "apart" else index // RUN)) % SHARDS
            sizes[homes[path]] += 1
            touched.append(homes[path])
            bisect.insort(paths, path)
        if number >= start and 0 < len(touched) <= 64:
            changes.append(touched)
    return changes


def figures(changes: list[list[int]]) -> list[float]:
    several = [it for it in changes if len(it) > 1]
    load, balanced = Counter(shard for it in changes for shard in it), [0] * 8
    for _, count in load.most_common():
        balanced[balanced.index(min(balanced))] += count
    dealt = Counter(shard // 32 for it in changes for shard in it)
    nodes = [statistics.mean(len({shard // width for shard in it}) for it in several) for width in (32, 1)]
    return nodes + [8 * most / load.total() for most in (max(dealt.values()), max(balanced))]


commits = history(sys.argv[1])
print(
    "Nodes for a change to several files, of 8 and of 256; the busiest of 8 over the mean, as dealt and balanced"
)
for way in WAYS:
    rows = [figures(replay(commits, way, random.Random(seed))) for seed in range(3)]
    print(f"{way:28}", *(f"{statistics.median(column):5.2f}" for column in zip(*rows)))
