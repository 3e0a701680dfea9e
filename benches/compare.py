#!/usr/bin/env python3
"""Compares what two builds cost on one load. They take turns, each time on a new cluster of three local nodes.

compare.py OLD/ogv target/release/ogv
compare.py OLD/ogv target/release/ogv --repeats 5 -- --rate 10000 --seconds 30

Each build runs its own `ogv bench`, so its clients land changes as they do by default. A wrong answer stops it.
"""

import argparse
import statistics
from pathlib import Path

from harness import local_cluster

LOAD = ["--rate", "5000", "--seconds", "20", "--files", "50000"]


def measure(ogv: Path, load: list[str], round_trips: str) -> dict[str, float]:
    with local_cluster(ogv, round_trips=round_trips) as cluster:
        result = cluster.json("bench", *load)
    servers = result["servers"]
    return {
        "landed a second": result["landed_per_s"],
        "failed or missed": result["failed"] + result["missed"],
        "p50, ms": result["p50_ms"],
        "p99, ms": result["p99_ms"],
        "server CPU an operation, µs": servers["cpu_us_per_op"],
        "peak memory of the nodes, MiB": servers["peak_memory_bytes"] / 2**20,
        "a region's disk an operation, bytes": servers["disk_bytes_per_op"],
        "a region's disk in all, MiB": servers["disk_bytes"] / 3 / 2**20,
        "generator cores": result["generator_cores"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("old", type=Path)
    parser.add_argument("new", type=Path)
    parser.add_argument("load", nargs="*", default=LOAD, help=f"for `ogv bench` [default: {' '.join(LOAD)}]")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--round-trips", default="0")
    options = parser.parse_intermixed_args()
    builds = (options.old, options.new)
    runs = [
        [measure(ogv, options.load, options.round_trips) for ogv in builds] for _ in range(options.repeats)
    ]
    print(f"{'Median (least to most)':38}{'old':>28}{'new':>28}{'old/new':>10}")
    for name in runs[0][0]:
        columns = [[run[side][name] for run in runs] for side in range(2)]
        old, new = map(statistics.median, columns)
        cells = (f"{statistics.median(it):.5g} ({min(it):.5g} to {max(it):.5g})" for it in columns)
        print(f"{name:38}{''.join(f'{cell:>28}' for cell in cells)}{f'{old / new:.2f}' if new else '':>10}")


if __name__ == "__main__":
    main()
