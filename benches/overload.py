#!/usr/bin/env python3
"""Tries to make nodes run out of memory, and prints the most that any took and how soon it answered again.

overload.py target/release/ogv [SCENE...]

Three local nodes get one thread for requests and a limit of 2 GiB each. Nothing enforces that limit but the nodes
themselves, so an excess shows as a figure and not as a crash. Linux only.
"""

import argparse
import json
import os
import resource
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Cluster, local_cluster

LIMIT_MIB = 2048
SECONDS = 12


def attempt(cluster: Cluster, *arguments: str | Path) -> int:
    """The exit status of a command whose output nobody reads."""
    command = [cluster.ogv, *arguments]
    quiet = subprocess.DEVNULL
    return subprocess.run(command, env=cluster.env, stdout=quiet, stderr=quiet, check=False).returncode


def bench(cluster: Cluster, *options: str, seconds: int = SECONDS) -> str:
    command = [str(cluster.ogv), "bench", "--json", "--files=20000", f"--seconds={seconds}", *options]
    result = json.loads(subprocess.run(command, env=cluster.env, capture_output=True, check=False).stdout)
    assert "error" not in result, result
    counts = [f"{name} {result[name]:.0f}" for name in ["landed_per_s", "failed", "missed", "wrong"]]
    return ", ".join(counts + result["error_examples"][:3])


def tally(statuses: list[int]) -> str:
    return "exit statuses " + str({status: statuses.count(status) for status in sorted(set(statuses))})


def repeat(cluster: Cluster, commands: list[list[str | Path]]) -> str:
    """Runs each command again and again, all at once."""
    end = time.monotonic() + SECONDS

    def loop(command: list[str | Path]) -> list[int]:
        statuses = []
        while time.monotonic() < end:
            statuses.append(attempt(cluster, *command))
        return statuses

    with ThreadPoolExecutor(len(commands)) as pool:
        return tally([status for statuses in pool.map(loop, commands) for status in statuses])


def large_file(cluster: Cluster) -> str:
    return repeat(cluster, [["cat", "large"]] * 32)


def all_at_once(cluster: Cluster) -> str:
    others: list[list[str | Path]] = [
        ["verify"],
        ["bundle", "export", cluster.root / "backup"],
        ["digest"],
        ["ls"],
        ["conflicts"],
        ["log", "-n100000"],
        ["grep", "e"],
    ]
    others.extend(["cat", "large"] for _ in range(8))
    with ThreadPoolExecutor(1) as pool:
        load = pool.submit(
            bench, cluster, "--rate=10000", "--shape=fleet", "--clients=1000", "--beside=reformat"
        )
        return f"{repeat(cluster, others)}, {load.result()}"


def reconnect(cluster: Cluster) -> str:
    """The 4,710 clients of one region have their own connections, and lose them all at once."""
    options = ["--rate=300", "--shape=fleet", "--clients=9420", "--region=east"]
    cluster.run("bench", "--files=20000", "--setup-only")
    cluster.run("bench", "--files=20000", "--setup-only", *options)
    begins = int(time.time()) + 20
    with ThreadPoolExecutor(1) as pool:
        load = pool.submit(bench, cluster, *options, f"--start-at={begins}", seconds=30)
        time.sleep(begins + 10 - time.time())
        cluster.down()
        start(cluster)
        return load.result()


SCENES: dict[str, Callable[[Cluster], str]] = {
    "usual": lambda cluster: bench(cluster, "--rate=1500"),
    "tenfold": lambda cluster: bench(cluster, "--rate=20000"),
    "large-file": large_file,
    "all-at-once": all_at_once,
    "commands": lambda cluster: repeat(cluster, [["cat", "small"]] * 200),
    "reconnect": reconnect,
}


def start(cluster: Cluster) -> None:
    limits = {"OGV_MEMORY_MIB": str(LIMIT_MIB), "TOKIO_WORKER_THREADS": "1"}
    usual, cluster.env = cluster.env, cluster.env | limits
    cluster.up()
    cluster.env = usual


def peak_mib(cluster: Cluster) -> int:
    """The highest of any node since the last call."""
    peaks = []
    for node in cluster.nodes:
        words = Path(f"/proc/{node['pid']}/status").read_text().split()
        peaks.append(int(words[words.index("VmHWM:") + 1]) >> 10)
        Path(f"/proc/{node['pid']}/clear_refs").write_text("5")
    return max(peaks)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("ogv", type=Path)
    parser.add_argument("scenes", nargs="*", default=list(SCENES))
    args = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with local_cluster(args.ogv) as cluster:
        cluster.down()
        start(cluster)
        tree = cluster.root / "tree"
        tree.mkdir()
        (tree / "large").write_bytes(os.urandom(200 << 20))
        (tree / "small").write_text("text\n")
        cluster.run("import", tree)
        print(f"import: {peak_mib(cluster)} MiB", flush=True)
        for name in args.scenes:
            outcome, ended = SCENES[name](cluster), time.monotonic()
            cluster.run("cat", "small")
            took = time.monotonic() - ended
            print(f"{name}: {peak_mib(cluster)} MiB, next read in {took:.2f} s; {outcome}", flush=True)


if __name__ == "__main__":
    main()
