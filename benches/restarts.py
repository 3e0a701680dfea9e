#!/usr/bin/env python3
"""Shows whether restarts slow a cluster down. Each start of a node that then writes leaves a stream for good.

restarts.py target/release/ogv --restarts 1200

Three local nodes are killed together, started, and given one write each, again and again.
"""

import argparse
import os
import signal
import statistics
import time
from pathlib import Path

from harness import Cluster, local_cluster


def write_everywhere(cluster: Cluster, turn: int) -> None:
    for node in range(len(cluster.nodes)):
        tree = cluster.root / f"tree-{turn}-{node}"
        tree.mkdir()
        (tree / f"{turn}-{node}").write_text("text\n")
        cluster.run("import", tree, "--url", cluster.url(node))


def median_ms(cluster: Cluster, *command: str) -> float:
    times = []
    for _ in range(21):
        began = time.monotonic()
        cluster.run(*command)
        times.append(time.monotonic() - began)
    return 1000 * statistics.median(times)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("ogv", type=Path)
    parser.add_argument("--restarts", type=int, default=1200)
    args = parser.parse_args()
    rounds = args.restarts // 3
    print("restarts  start ms  log -n 5 ms  cat ms  token bytes  landing µs")
    with local_cluster(args.ogv) as cluster:
        for turn in range(rounds + 1):
            for node in cluster.nodes:
                os.kill(node["pid"], signal.SIGKILL)
            time.sleep(0.05)
            began = time.monotonic()
            cluster.up()
            start_ms = 1000 * (time.monotonic() - began)
            write_everywhere(cluster, turn)
            if turn in (0, rounds // 4, rounds):
                load = cluster.json("bench", "--rate", "500", "--seconds", "5", "--files", "2000")
                log_ms, cat_ms = median_ms(cluster, "log", "-n5"), median_ms(cluster, "cat", "0-0")
                print(
                    f"{3 * turn:8} {start_ms:9.0f} {log_ms:12.1f} {cat_ms:7.1f}"
                    f" {len(cluster.json('digest')['token']):12} {load['servers']['cpu_us_per_op']:11.0f}",
                    flush=True,
                )


if __name__ == "__main__":
    main()
