#!/usr/bin/env python3
"""Shows what the size of a cluster costs: one load on more and more local nodes, with CPU and packets counted.

cluster-size.py OLD/ogv target/release/ogv --nodes 3 9 24 --rate 4000
cluster-size.py target/release/ogv --nodes 24 --profile perf.data

Packets are the TCP segments between nodes, bare acknowledgements included. It needs `ss`, and Linux.
"""

import argparse
import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Cluster, local_cluster

WARM_UP_S, WINDOW_S = 5, 8


def packets_between_nodes(cluster: Cluster) -> int:
    listing = subprocess.run(
        ["ss", "-tinpOH", "state", "established"], capture_output=True, text=True, check=True
    )
    pids = {str(node["pid"]) for node in cluster.nodes}
    found = re.findall(r"(\S+:\d+) +(\S+:\d+) .*?pid=(\d+).*? segs_out:(\d+)", listing.stdout)
    sent = {(here, there): int(segments) for here, there, pid, segments in found if pid in pids}
    return sum(segments for (here, there), segments in sent.items() if (there, here) in sent)


def rates(cluster: Cluster, seconds: float) -> tuple[float, float]:
    """Cores in use, and packets a second."""
    packets, cpu, began = packets_between_nodes(cluster), cluster.cpu_seconds(), time.monotonic()
    time.sleep(seconds)
    packets, cpu = packets_between_nodes(cluster) - packets, cluster.cpu_seconds() - cpu
    took = time.monotonic() - began
    return cpu / took, packets / took


def measure(ogv: Path, nodes: int, args: argparse.Namespace) -> str:
    with local_cluster(ogv, nodes, args.round_trips) as cluster, ThreadPoolExecutor(1) as pool:
        idle_cores, idle_packets = rates(cluster, 3)
        del cluster.env["TOKIO_WORKER_THREADS"]
        cluster.ogv = (args.client or ogv).resolve()
        load = ["bench", "--rate", str(args.rate), "--files", str(args.files), "--no-digests", "--seconds"]
        cluster.json(*load, "1")
        running = pool.submit(cluster.json, *load, str(WARM_UP_S + WINDOW_S + 1))
        time.sleep(WARM_UP_S)
        with cluster.profiled(args.profile):
            cores, packets = rates(cluster, WINDOW_S)
        result = running.result()
    return (
        f"{nodes:5} {result['landed_per_s']:8.0f} {1e6 * cores / args.rate:7.0f} {packets / args.rate:10.2f}"
        f" {result['p50_ms']:7.1f} {result['p99_ms']:7.1f} {idle_cores:10.2f} {idle_packets:12.0f}  {ogv}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("builds", nargs="+", type=Path)
    parser.add_argument("--nodes", nargs="+", type=int, default=[3, 9, 24])
    parser.add_argument("--rate", type=int, default=4000)
    parser.add_argument("--files", type=int, default=20000)
    parser.add_argument("--round-trips", default="60,100,150")
    parser.add_argument("--threads", default="2", help="worker threads of each node")
    parser.add_argument("--client", type=Path, help="the build that makes the load [default: each its own]")
    parser.add_argument("--profile", type=Path)
    args = parser.parse_args()
    os.environ["TOKIO_WORKER_THREADS"] = args.threads
    print("nodes landed/s   µs/op packets/op  p50 ms  p99 ms idle cores idle packets  build")
    for nodes in args.nodes:
        for ogv in args.builds:
            print(measure(ogv, nodes, args), flush=True)


if __name__ == "__main__":
    main()
