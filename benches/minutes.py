#!/usr/bin/env python3
"""Shows what grows during a run, from the nodes' metrics that `hosts.py record` has kept.

It prints three tables: the given nodes together in each step of time, each node over the whole stretch, and their calls by kind.
"""

import argparse
import json
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path

CPU, CALL_CPU, MIB = "cpu_seconds_total", "call_cpu_seconds_total:", 2**20
# Each column's metric, and its unit. A total is given for each second.
COLUMNS = {
    "saved/s": ("acknowledged_total", 1),
    "cores": (CPU, 1),
    "patches/s": ("view_reduced_patches_total", 1),
    "rebuilt/s": ("view_rebuilt_links_total", 1),
    "replayed/s": ("view_replayed_links_total", 1),
    "put off/s": ("overloads_total", 1),
    "open": ("view_open_conflicts", 1),
    "tracks": ("view_cached_tracks", 1),
    "tracks MiB": ("view_track_cache_bytes", MIB),
    "cache MiB": ("view_cache_bytes", MIB),
    "memory MiB": ("resident_bytes", MIB),
    "disk MiB": ("disk_bytes", MIB),
    "shards": ("view_shards", 1),
    "lag": ("lag_packs", 1),
}
Sample = dict[str, float]


@dataclass
class Stretch:
    """One node over some time: how far each total rose, and its last sample."""

    seconds: float = 0
    rises: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))
    last: Sample = field(default_factory=dict)

    def add(self, before: Sample, after: Sample) -> None:
        has_restarted = after[CPU] < before[CPU]
        for name, total in after.items():
            if name.partition(":")[0].endswith(("_total", "_sum", "_count")):
                self.rises[name] += total - (0 if has_restarted else before.get(name, 0))
        self.seconds += after["at"] - before["at"]
        self.last = after


def together(stretches: Iterable[Stretch]) -> Counter[str]:
    figures: Counter[str] = Counter()
    for it in stretches:
        figures.update(it.last | {name: rise / it.seconds for name, rise in it.rises.items()})
    return figures


def show_rows(title: str, rows: dict[str, Counter[str]]) -> None:
    print(f"\n{title:10}", *(f"{it:>10}" for it in COLUMNS), " the dearest calls, in cores")
    for name, figures in rows.items():
        values = (figures[metric] / unit for metric, unit in COLUMNS.values())
        dearest = (f"{kind} {figures[CALL_CPU + kind]:.2f}" for kind in kinds(figures)[:4])
        print(f"{name:10}", *(f"{it:10.{1 if it < 100 else 0}f}" for it in values), "", ", ".join(dearest))


def kinds(figures: Counter[str]) -> list[str]:
    """The dearest first."""
    return [
        name.removeprefix(CALL_CPU)
        for name, rate in figures.most_common()
        if name.startswith(CALL_CPU) and rate
    ]


def show_calls(figures: Counter[str]) -> None:
    print(f"\n{'Kind of call':28}{'a second':>10}{'put off':>10}{'cores':>8}{'mean ms':>10}")
    for kind in kinds(figures):
        if rate := figures[f"call_seconds_count:{kind}"]:
            put_off, wait = figures[f"calls_total:{kind}:put_off"], figures[f"call_seconds_sum:{kind}"] / rate
            print(f"{kind:28}{rate:10.1f}{put_off:10.1f}{figures[CALL_CPU + kind]:8.2f}{1000 * wait:10.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+", help="NODE.metrics")
    parser.add_argument("--begin", type=float, required=True, help="in seconds since 1970")
    parser.add_argument("--end", type=float, required=True)
    parser.add_argument("--step", type=int, default=60, help="seconds")
    options = parser.parse_args()
    steps: defaultdict[int, defaultdict[str, Stretch]] = defaultdict(lambda: defaultdict(Stretch))
    nodes: defaultdict[str, Stretch] = defaultdict(Stretch)
    for path in options.files:
        # The last line may still be being written.
        for before, after in pairwise(map(json.loads, path.read_text().split("\n")[:-1])):
            if options.begin <= (middle := (before["at"] + after["at"]) / 2) < options.end:
                steps[int(middle - options.begin) // options.step][path.stem].add(before, after)
                nodes[path.stem].add(before, after)
    show_rows("Second", {str(at * options.step): together(it.values()) for at, it in sorted(steps.items())})
    each = {name: together([it]) for name, it in nodes.items()}
    show_rows("Node", dict(sorted(each.items(), key=lambda it: -it[1][CPU])))
    show_calls(together(nodes.values()))


if __name__ == "__main__":
    main()
