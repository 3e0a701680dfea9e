#!/usr/bin/env python3
"""The hot file of `ogv bench` beside many conflicts that stay open, on a new local cluster.

crowded-file.py --open 60000 --seconds 600
crowded-file.py --open 6000 -- --rate 1500 --hot-rate 500

For each stretch it prints a JSON line: the cores that each node took, the patches that it reduced, and the open conflicts.
The last line is the load's result. With the default load, the hot file has all of its share of `peak`, and is compared
between regions as often as at full size. It uses the `ogv` package that is installed.
"""

import argparse
import asyncio
import json
import os
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import ogv
from harness import BUILT, Cluster, local_cluster

HOT = "bench-hot/registry.rs"
LOAD = ["--rate", "3000", "--hot-agents", "300", "--hot-rate", "1000", "--files", "50000"]
# So many edits are sent at once.
AT_ONCE = 1000


async def leave_open(cluster: Cluster, count: int) -> None:
    """Opens conflicts that nobody decides until the load has ended, each between two edits of one line."""
    [key] = cluster.keys(["absent"])
    repo = await ogv.connect_async(cluster.url(0), key=key, timeout=300)
    for first in range(0, count, AT_ONCE):
        await repo.latest()
        file = await repo.read(HOT)
        places = range(first // AT_ONCE % 2, 3 * min(AT_ONCE, count - first), 3)
        for side in range(2):
            edits = (
                file.splice(at, at + 1, f"absent {first} {at} {side} = compute(value);\n") for at in places
            )
            await asyncio.gather(*(repo.land(edit, message="Contest") for edit in edits))


def stretch(before: list[Any], after: list[Any], seconds: float) -> dict[str, Any]:
    """What the nodes did between two of their statuses."""

    def gain(node: int, metric: str) -> float:
        return float(after[node]["metrics"][metric] - before[node]["metrics"][metric])

    nodes = range(len(after))
    return {
        "cores": [round(gain(node, "cpu_seconds_total") / seconds, 2) for node in nodes],
        "saved_per_s": round(sum(gain(node, "acknowledged_total") for node in nodes) / seconds),
        "patches_per_s": [round(gain(node, "view_reduced_patches_total") / seconds) for node in nodes],
        "open": after[0]["metrics"]["view_open_conflicts"],
        "resident_mib": [int(node["metrics"]["resident_bytes"]) >> 20 for node in after],
    }


def follow(cluster: Cluster, load: subprocess.Popen[bytes], options: argparse.Namespace) -> None:
    def status() -> tuple[float, list[Any]]:
        return time.time(), cluster.json("cluster", "status")["nodes"]

    start, before = status()
    began = start
    for number in range(1, options.seconds // options.every + 1):
        time.sleep(max(0, start + number * options.every - time.time()))
        if load.poll() is not None:
            return
        ended, after = status()
        # A node that does not answer makes the next stretch longer.
        if not all(node["metrics"] for node in after):
            continue
        print(
            json.dumps({"second": round(ended - start)} | stretch(before, after, ended - began)), flush=True
        )
        began, before = ended, after


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("load", nargs="*", default=LOAD, help=f"for `ogv bench` [default: {' '.join(LOAD)}]")
    parser.add_argument("--ogv", type=Path, default=BUILT, help="the binary that runs the nodes and the load")
    parser.add_argument("--open", type=int, default=60_000, help="conflicts opened before the load")
    parser.add_argument("--seconds", type=int, default=600)
    parser.add_argument("--every", type=int, default=60, help="seconds in a stretch")
    parser.add_argument("--round-trips", default="60,100,150")
    parser.add_argument("--profile", type=Path, metavar="FILE", help="for perf's samples of the nodes")
    options = parser.parse_args()
    with local_cluster(options.ogv, round_trips=options.round_trips) as cluster:
        os.environ.pop("OGV_KEY", None)
        os.environ["OGV_HOME"] = cluster.env["OGV_HOME"]
        bench = ["bench", *options.load, "--seconds", str(options.seconds)]
        cluster.run(*bench, "--setup-only")
        asyncio.run(leave_open(cluster, options.open))
        command: list[str | Path] = [cluster.ogv, *bench, "--json"]
        with subprocess.Popen(command, env=cluster.env) as load, cluster.profiled(options.profile):
            follow(cluster, load, options)
    sys.exit(load.returncode)


if __name__ == "__main__":
    main()
