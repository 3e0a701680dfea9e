#!/usr/bin/env python3
"""How far a Git mirror falls behind a load, and what it costs the nodes.

The same load runs without a mirror and then with one, in turns. Meanwhile a file lands twice a second that holds a count.
Its lag is the time from the start of its land until the branch has that count. Last, the branch is compared with a clone.
"""

import argparse
import itertools
import random
import subprocess
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness import BUILT, TICKS, Cluster, local_cluster, percentile


def git(cluster: Cluster, *arguments: str) -> str:
    command = ["git", f"--git-dir={cluster.root}/mirror", *arguments]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout.strip()


class Probe:
    """Lands counts, and times their way into the mirror."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.copy, self.counts = cluster, cluster.root / "copy", itertools.count()
        self.landed: dict[int, float] = {}
        (cluster.root / "seed/probe").mkdir(parents=True)
        (cluster.root / "seed/probe/count").write_text("-1\n")
        cluster.run("import", cluster.root / "seed")
        cluster.run("clone", cluster.url(0), self.copy, "--only", "probe")

    def land_during(self, load: Future[Any]) -> None:
        while not load.done():
            count, began = next(self.counts), time.monotonic()
            (self.copy / "probe/count").write_text(f"{count}\n")
            command = [str(self.cluster.ogv), "land", "-m", "Count"]
            subprocess.run(command, cwd=self.copy, env=self.cluster.env, capture_output=True, check=True)
            self.landed[count] = began
            time.sleep(0.5)

    def lags_during(self, landing: Future[None]) -> list[float]:
        lags: list[float] = []
        while not landing.done() or self.landed:
            mirrored = int(git(self.cluster, "show", "ogv:probe/count"))
            lags += [time.monotonic() - self.landed.pop(it) for it in list(self.landed) if it <= mirrored]
            time.sleep(0.1)
        return lags


def turn(cluster: Cluster, probe: Probe, bench: list[str], is_mirrored: bool) -> tuple[float, str]:
    """The nodes' time for an operation, and a line of figures."""
    probe.landed.clear()
    with ThreadPoolExecutor() as pool:
        load = pool.submit(cluster.json, *bench, f"--seed={random.randrange(10**6)}")
        landing = pool.submit(probe.land_during, load)
        lags = probe.lags_during(landing) if is_mirrored else []
    report, _ = load.result(), landing.result()
    cost = report["servers"]["cpu_us_per_op"]
    line = f"{report['landed_per_s']:.0f} landed a second, p99 {report['p99_ms']:.0f} ms, {cost:.0f} µs each"
    return cost, line + (f"; lag {percentile(lags, 50):.1f} s, at most {max(lags):.1f}" if lags else "")


def pair(cluster: Cluster, probe: Probe, bench: list[str]) -> None:
    alone, line = turn(cluster, probe, bench, is_mirrored=False)
    print(f"Alone:    {line}", flush=True)
    cluster.run("git", "export", cluster.root / "mirror")
    command = [str(cluster.ogv), "git", "export", f"{cluster.root}/mirror", "--follow", "--tags"]
    with subprocess.Popen(command, env=cluster.env, stdout=subprocess.DEVNULL) as mirror:
        try:
            before = size(cluster)
            beside, line = turn(cluster, probe, bench, is_mirrored=True)
            fields = Path(f"/proc/{mirror.pid}/stat").read_text().rpartition(")")[2].split()
        finally:
            mirror.terminate()
    own = f"{(int(fields[11]) + int(fields[12])) / TICKS:.0f} s and {(size(cluster) - before) >> 10} MiB"
    print(f"Mirrored: {line}; nodes {beside / alone - 1:+.1%}; the mirror took {own}", flush=True)


def size(cluster: Cluster) -> int:
    """Of the mirror, in KiB."""
    counts = dict(line.split(": ") for line in git(cluster, "count-objects", "-v").splitlines())
    return int(counts["size"]) + int(counts["size-pack"])


def check(cluster: Cluster) -> None:
    cluster.run("clone", cluster.url(0), cluster.root / "whole")
    token = (cluster.root / "whole/.ogv/token").read_text().strip()
    cluster.run("git", "export", cluster.root / "mirror", "--at", token)
    git(cluster, "read-tree", "ogv")
    assert not git(cluster, f"--work-tree={cluster.root}/whole", "status", "--porcelain")
    git(cluster, "fsck", "--connectivity-only", "--no-dangling")
    print("The branch has the files of a clone.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ogv", type=Path, default=BUILT)
    parser.add_argument("--rate", type=int, default=10_000)
    parser.add_argument("--files", type=int, default=200_000)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--pairs", type=int, default=3)
    options = parser.parse_args()
    with local_cluster(options.ogv, round_trips="60,100,150") as cluster:
        probe = Probe(cluster)
        bench = ["bench", "--no-digests", f"--rate={options.rate}", f"--files={options.files}"]
        cluster.run(*bench, "--seconds=3")
        for _ in range(options.pairs):
            pair(cluster, probe, [*bench, f"--seconds={options.seconds}"])
        check(cluster)


if __name__ == "__main__":
    main()
