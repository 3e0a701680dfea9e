#!/usr/bin/env python3
"""Measures a new local cluster, and prints a line for each result. Any wrong answer stops it.

local-cluster.py loads "--rate 5000" "--rate 5000 --beside move"    runs of `ogv bench`, in order
local-cluster.py history 20000 200000 2000000                       costs at each count of operations
local-cluster.py replay                                             `ogv replay` on one core
local-cluster.py stages                                             the nodes' time by stage, from perf
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

HOT_FILE = "bench-hot/registry.rs"
# A sample belongs to the first stage that its stack matches.
STAGES = {
    "signatures": "ed25519|key::verify",
    "hashes": "blake3",
    "transport": "rustls|ring_core|aes|ogv_net::connection|tcp_|sock_",
    "checkouts": "checkout|gather::",
    "upkeep": "ogv_view::(settle|commit|digest|.*::learn)|storage::table|audit",
    "reduce": "ogv_view::cache::.*catch_up|ogv_view::chain::.*::(update|reduce)",
    "apply": "ogv_view::(apply|prepare|ahead)|keep_applying",
    "read": "ogv_view::read|ogv_node::read|ogv_reduce",
    "feed": "ogv_node::feed",
    "admit": "ogv_node::write::admit|Signed::decode",
    "pack and sync": "ogv_store|ogv_node::write|fdatasync|ext4_|blk_",
    "requests": "ogv_|postcard",
    "threads": "",
}


def run(*command: str | Path) -> str:
    ran = subprocess.run(command, capture_output=True, text=True, check=False)
    assert ran.returncode == 0, f"{command}: {ran.stderr[-300:]}"
    return ran.stdout


def median_ms(*command: str | Path, repeats: int = 9) -> float:
    times = []
    for _ in range(repeats):
        began = time.perf_counter()
        run(*command)
        times.append(1000 * (time.perf_counter() - began))
    return statistics.median(times)


def summary(result: Any) -> str:
    servers = result["servers"]
    text = (
        f"{result['landed_per_s']:.0f}/s p50 {result['p50_ms']:.1f} p99 {result['p99_ms']:.1f}"
        f" cores {servers['cores']:.1f}+{result['generator_cores']:.1f} {servers['cpu_us_per_op']:.0f}us"
        f" {servers['peak_memory_bytes'] / 2**20:.0f}MiB {servers['disk_bytes_per_op']:.0f}B"
    )
    # Version 0.1 does not count these.
    if "calls_per_op" in servers:
        text += f" {servers['calls_per_op']:.1f} calls {servers['sent_bytes_per_op']:.0f}B sent"
    if result["load"]["shape"] != "simple":
        text += f" hot/other {result['hot_p99_ms']:.0f}/{result['ordinary_p99_ms']:.0f}"
        text += f" open {result['most_open_conflicts']} drain {result['drain_ms']}"
    if result["meanwhile"]:
        work, worst = result["times"]["beside"], max(step["p99_ms"] for step in result["timeline"])
        text += f" meanwhile {result['meanwhile']['p99_ms']:.0f} worst second {worst:.0f}"
        text += f" work {work['count']}x{work['p50_ms']:.0f}ms"
    return text + "".join(f" {count} {result[count]}" for count in ("failed", "missed") if result[count])


class Cluster:
    def __init__(self, options: argparse.Namespace, root: Path) -> None:
        self.ogv: Path = options.ogv.resolve()
        self.seed: int = 100 * options.seed
        self.root, self.directory = root, root / "cluster"
        self.common = ["--files", str(options.files)]
        self.up("--nodes", str(options.nodes), "--round-trips", options.round_trips)

    def json(self, *arguments: str | Path) -> Any:
        return json.loads(run(self.ogv, *arguments, "--json"))

    def up(self, *options: str) -> None:
        self.nodes = self.json("cluster", "up", self.directory, *options)["nodes"]
        os.environ["OGV_URL"] = ",".join(node["url"] for node in self.nodes)

    def down(self) -> None:
        run(self.ogv, "cluster", "down", self.directory)

    def bench(self, options: str) -> Any:
        self.seed += 1
        return self.json("bench", *self.common, f"--seed={self.seed}", *options.split())

    def node_mib(self, metric: str) -> int:
        nodes = self.json("cluster", "status", self.directory)["nodes"]
        return max(int(node["metrics"][metric]) for node in nodes) >> 20

    def written_mib(self) -> int:
        """What the first node has sent to the disk since it started."""
        counts = Path(f"/proc/{self.nodes[0]['pid']}/io").read_text().split()
        return int(counts[counts.index("write_bytes:") + 1]) >> 20


def history(cluster: Cluster, sizes: list[int], most: int) -> None:
    operations = 0
    for size in sizes:
        rate = min(most, size // 2)
        seconds = max(1, round((size - operations) / rate))
        print("growing:", summary(cluster.bench(f"--rate {rate} --seconds {seconds}")))
        file = run(cluster.ogv, "ls", "bench").splitlines()[0]
        reads = {"cat": ["cat", file], "blame": ["blame", HOT_FILE], "digest": ["digest"]}
        costs = " ".join(f"{name} {median_ms(cluster.ogv, *read):.1f}" for name, read in reads.items())
        before = cluster.json("digest")
        # The first may still pay for the growth, and the second only for the size.
        for _ in range(2):
            landing = cluster.bench("--rate 5000 --seconds 3")
            costs += f" land {landing['p50_ms']:.1f}/{landing['p99_ms']:.1f}"
            costs += f" {landing['servers']['cpu_us_per_op']:.0f}us"
        costs += f" memory {cluster.node_mib('resident_bytes')} cache {cluster.node_mib('view_cache_bytes')}"
        costs += f" disk {cluster.node_mib('disk_bytes')} written {cluster.written_mib()}"
        last = cluster.json("digest")
        cluster.down()
        began = time.perf_counter()
        cluster.up()
        run(cluster.ogv, "cat", file, "--after", last["token"])
        costs += f" restart {time.perf_counter() - began:.2f}s then {cluster.node_mib('resident_bytes')}"
        assert cluster.json("digest")["attribution"] == last["attribution"]
        print(f"{before['operations']}: {costs}", flush=True)
        operations = last["operations"]


def replay(cluster: Cluster, rate: int) -> None:
    cluster.bench(f"--rate {rate} --seconds {max(1, 150_000 // rate)}")
    expected, bundle = cluster.json("digest"), cluster.root / "bundle"
    run(cluster.ogv, "bundle", "export", bundle)
    cluster.down()
    began, core = time.perf_counter(), str(min(os.sched_getaffinity(0)))
    printed = run("taskset", "-c", core, cluster.ogv, "replay", bundle)
    took, count = time.perf_counter() - began, expected["operations"]
    assert all(expected[name] in printed for name in ("frontier", "tree", "attribution", "conflicts"))
    print(f"replay: {count} operations, {bundle.stat().st_size >> 20} MiB, {count / took:.0f}/s on one core")


def stages(cluster: Cluster, rate: int) -> None:
    """Needs a build with frame pointers."""
    cluster.bench(f"--rate {rate} --seconds 3")
    samples, pids = cluster.root / "perf.data", ",".join(str(node["pid"]) for node in cluster.nodes)
    perf = f"perf record --quiet -e cpu-clock -F 499 -g -p {pids} -o {samples} --delay 1500 -- sleep 5.5"
    with subprocess.Popen(perf.split()):
        result = cluster.bench(f"--rate {rate} --seconds 6")
    stacks = run("perf", "script", "-i", samples, "-F", "ip,sym").strip().split("\n\n")
    counts = Counter(next(name for name in STAGES if re.search(STAGES[name], stack)) for stack in stacks)
    each = result["servers"]["cpu_us_per_op"] / len(stacks)
    print(summary(result))
    print(", ".join(f"{name} {counts[name] * each:.0f}" for name in STAGES))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--ogv", type=Path, default=Path(__file__).parents[1] / "target/release/ogv")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--round-trips", default="0")
    parser.add_argument("--files", type=int, default=50_000)
    parser.add_argument("--rate", type=int, default=14_000, help="at which a history or a profile is made")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("job", choices=["loads", "history", "replay", "stages"])
    parser.add_argument("values", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        os.environ.pop("OGV_KEY", None)
        os.environ["OGV_HOME"] = f"{scratch}/home"
        cluster = Cluster(options, Path(scratch))
        try:
            match options.job:
                case "loads":
                    for load in options.values:
                        print(summary(cluster.bench(load)), flush=True)
                case "history":
                    history(cluster, [int(size) for size in options.values], options.rate)
                case "replay":
                    replay(cluster, options.rate)
                case "stages":
                    stages(cluster, options.rate)
        finally:
            cluster.down()


if __name__ == "__main__":
    main()
