#!/usr/bin/env python3
"""Cuts one region off under load, with its clients, and prints what lands and what the nodes do, every few seconds.

Each region has a network namespace, so this needs root. Only calls between nodes are delayed. Options after `--` go to `ogv bench`.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from harness import BUILT, Cluster

REGIONS = {"east": "10.1.0", "west": "10.2.0", "north": "10.3.0"}
CUT = "west"
INSIDE = "PARTITION_HAS_NAMESPACE"


def shell(script: str, within: tuple[str, ...] = ()) -> None:
    subprocess.run([*within, "sh", "-ec", script], check=True)


class Site:
    """Three regions, which reach each other only through this process's own namespace."""

    def __init__(self, options: argparse.Namespace, stack: ExitStack) -> None:
        self.stack, root = stack, Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="ogv-cut-")))
        self.cluster = Cluster(options.ogv, root)
        shell("ip link set lo up; sysctl -qw net.ipv4.ip_forward=1")
        self.within = {region: self.network(region, net) for region, net in REGIONS.items()}
        self.nodes = {
            f"{region}-{n + 1}": (region, f"{net}.2:{7420 + 2 * n}", f"{net}.2:{7421 + 2 * n}")
            for region, net in REGIONS.items()
            for n in range(options.nodes // 3)
        }
        (root / "hosts").write_text("".join(f"{name} {' '.join(it)}\n" for name, it in self.nodes.items()))
        plan = ["--out", str(self.cluster.directory), "--name=admin", f"--placement={options.placement}"]
        self.cluster.nodes = self.cluster.json("cluster", "plan", root / "hosts", *plan)["nodes"]
        faults = f"format = 1\nversion = 1\ncut = []\nround_trips = [{options.round_trips}]\n"
        (self.cluster.directory / "faults.toml").write_text(faults)
        for name, (region, *_) in self.nodes.items():
            folder = self.cluster.directory / "nodes" / name
            settings = re.sub("(?m)^local = .*", "", (folder / "node.toml").read_text())
            (folder / "node.toml").write_text(f"local = true\n{settings}")
            self.cluster.run("node", folder, "--new-disk")
            with (options.logs / f"{name}.log" if options.logs else Path(os.devnull)).open("w") as log:
                self.ogv(region, "node", folder, stdout=log, stderr=log)

    def spawn(self, *command: str | Path, **how: Any) -> subprocess.Popen[bytes]:
        process = self.stack.enter_context(subprocess.Popen(command, env=self.cluster.env, **how))
        self.stack.callback(process.kill)
        return process

    def ogv(self, region: str, *arguments: str | Path, **how: Any) -> subprocess.Popen[bytes]:
        return self.spawn(*self.within[region], self.cluster.ogv, *arguments, **how)

    def network(self, region: str, net: str) -> tuple[str, ...]:
        keeper = self.spawn("unshare", "--net", "sh", "-c", "echo; exec sleep inf", stdout=subprocess.PIPE)
        assert keeper.stdout and keeper.stdout.readline()
        within = ("nsenter", f"--target={keeper.pid}", "--net")
        shell(f"ip link add name {region} type veth peer name out netns {keeper.pid}")
        shell(f"ip address add {net}.1/24 dev {region}; ip link set dev {region} up")
        shell(f"ip link set lo up; ip address add {net}.2/24 dev out; ip link set dev out up", within)
        shell(f"ip route add default via {net}.1", within)
        return within

    def set_cut(self, is_cut: bool) -> None:
        for other in REGIONS.keys() - {CUT}:
            for start, end in (other, CUT), (CUT, other):
                shell(f"ip rule {'add' if is_cut else 'del'} iif {start} to {REGIONS[end]}.0/24 blackhole")

    def bench(self, region: str, *arguments: str, **how: Any) -> subprocess.Popen[bytes]:
        url = ",".join(node["url"] for node in self.cluster.nodes if node["name"].startswith(region))
        return self.ogv(region, "bench", f"--url={url}", f"--region={region}", *arguments, **how)

    def is_ready(self) -> bool:
        status: list[str | Path] = [self.cluster.ogv, "cluster", "status", self.cluster.directory, "--check"]
        return not subprocess.run(status, env=self.cluster.env, capture_output=True, check=False).returncode

    def metrics(self, region: str) -> Counter[str]:
        """Sums over a region's nodes."""
        sums: Counter[str] = Counter()
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for monitor in (monitor for home, _, monitor in self.nodes.values() if home == region):
            page = opener.open(f"http://{monitor}/metrics", timeout=30).read().decode()
            for name, value in re.findall(r"(?m)^ogv_(\S+) (\S+)$", page):
                sums.update({name: float(value)})
        return sums


def describe(before: Counter[str], now: Counter[str], seconds: float) -> str:
    rates = {name: (value - before[name]) / seconds for name, value in now.items()}
    costs = [(cores, name.split('"')[1]) for name, cores in rates.items() if "call_cpu_seconds" in name]
    dearest = " ".join(f"{kind} {cores:.2f}" for cores, kind in sorted(costs, reverse=True)[:3])
    return (
        f"{rates['acknowledged_total']:5.0f} saved/s {rates['cpu_seconds_total']:4.2f} cores"
        f" lag {now['lag_packs']:5.0f} toll {now['toll_seconds']:4.1f} window {now['admission_window']:4.0f}  {dearest}"
    )


def measure(site: Site, options: argparse.Namespace) -> None:
    deadline = time.time() + 30
    while not site.is_ready():
        assert time.time() < deadline, "the nodes do not get ready; see their logs"
        time.sleep(0.5)
    for region in REGIONS:
        assert not site.bench(region, *options.load, "--setup-only").wait()
    start, heal = int(time.time()) + 5, options.before + options.cut
    reports = [str(site.cluster.root / f"{region}.jsonl") for region in REGIONS]
    timing = [f"--start-at={start}", f"--seconds={heal + options.after}", "--no-digests"]
    loads = [
        site.bench(region, *options.load, *timing, f"--report={report}", stdout=subprocess.DEVNULL)
        for region, report in zip(REGIONS, reports, strict=True)
    ]
    last: dict[str, tuple[float, Counter[str]]] = {}
    for second in range(heal + options.after + 1):
        time.sleep(max(0, start + second - time.time()))
        if second in (options.before, heal):
            site.set_cut(second < heal)
            print("cut" if second < heal else "healed")
        for region in REGIONS if second % options.every == 0 else ():
            now = time.time(), site.metrics(region)
            if before := last.get(region):
                print(f"{second:4} {region:5}", describe(before[1], now[1], now[0] - before[0]), flush=True)
            last[region] = now
    for region, load, report in zip(REGIONS, loads, reports, strict=True):
        load.wait()
        merged: list[str | Path] = [site.cluster.ogv, "bench", "--merge", report, "--json"]
        result = json.loads(subprocess.run(merged, capture_output=True, check=False).stdout)
        if options.logs:
            (options.logs / f"{region}.json").write_text(json.dumps(result))
        print(region, {name: result[name] for name in ("backlog", "wrong", "failed", "missed")})
        print("  landed from the heal on:", *(round(it["landed_per_s"]) for it in result["timeline"][heal:]))


def main() -> None:
    if INSIDE not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, INSIDE: "1"})
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ogv", type=Path, default=BUILT)
    parser.add_argument("--placement", choices=["global", "regional"], default="global")
    parser.add_argument("--round-trips", default="60,100,150")
    parser.add_argument("--logs", type=Path, help="a directory for the nodes' logs and the loads' results")
    for name, default in {"nodes": 3, "before": 10, "cut": 60, "after": 90, "every": 5}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("load", nargs="*")
    options = parser.parse_args()
    with ExitStack() as stack:
        measure(Site(options, stack), options)


if __name__ == "__main__":
    main()
