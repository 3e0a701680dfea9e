#!/usr/bin/env python3
"""Sets up, runs and judges a load on any list of hosts. docs/benchmark.md has the steps in order.

`lay-out` writes a folder for each host. Copy it there with this script and `ogv`, and run each step there by your own means.
A step does nothing on a host that has no part in it, so all can be given the same command. Options after `--` go to `ogv bench`.
"""

import argparse
import json
import os
import re
import select
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from dataclasses import asdict, dataclass, field
from http.client import HTTPException
from pathlib import Path
from typing import Any

DESCRIPTION = "host.json"
ROWS = 25
Options = argparse.Namespace


@dataclass
class Host:
    address: str
    region: str
    # The first of each node's two ports, by its name. A host with no node is a generator.
    nodes: dict[str, int] = field(default_factory=dict)
    # A generator's: its region's nodes, and its place among its region's generators and among all.
    url: str = ""
    part: str = ""
    part_of_all: str = ""


def private_copy(source: Path, target: Path) -> Path:
    """`ogv` writes beside its keys, and refuses those that others can read."""
    if not target.exists():
        shutil.copytree(source, target)
        for path in [target, *target.rglob("*")]:
            path.chmod(0o700 if path.is_dir() else 0o600)
    return target


def ogv(options: Options, *arguments: str | Path, home: Path | None = None, url: str = "") -> str:
    env = os.environ | ({"OGV_HOME": str(home)} if home else {}) | ({"OGV_URL": url} if url else {})
    return subprocess.run(
        [options.ogv, *arguments], env=env, stdout=subprocess.PIPE, text=True, check=True
    ).stdout


def ask(host: Host, options: Options, *arguments: str | Path) -> str:
    """Runs a command as the admin."""
    home = private_copy(options.folder / "home", options.data / "home")
    return ogv(options, *arguments, home=home, url=host.url)


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.time()))


def read_hosts(listing: Path, port: int) -> list[Host]:
    hosts: list[Host] = []
    counts: Counter[str] = Counter()
    for line in filter(None, (it.partition("#")[0].strip() for it in listing.read_text().splitlines())):
        found = re.fullmatch(r"(\S+)\s+(\S+)\s+(load|[1-9]\d*)", line)
        if not found or any(it.address == found[1] for it in hosts):
            sys.exit(f"{line!r}: list each host once, with its region, and its number of nodes or `load`")
        hosts.append(host := Host(found[1], found[2]))
        for at in range(0 if found[3] == "load" else int(found[3])):
            counts[host.region] += 1
            host.nodes[f"{host.region}-{counts[host.region]}"] = port + 2 * at
    if not counts or set(counts) != {it.region for it in hosts if not it.nodes}:
        sys.exit("each region needs a host with nodes, and one with `load`")
    return hosts


def lay_out(options: Options) -> None:
    """Write a folder for each host of a list, whose lines have an address, a region, and a number of nodes or `load`"""
    hosts, out = read_hosts(options.hosts, options.port), options.out.resolve()
    out.mkdir(parents=True, mode=0o700)
    lines = (f"{name} {it.region} {it.address}:{port}\n" for it in hosts for name, port in it.nodes.items())
    (out / "nodes.txt").write_text("".join(lines))
    plan = ("cluster", "plan", out / "nodes.txt", "--out", out / "cluster", "--placement", options.placement)
    nodes = json.loads(ogv(options, *plan, "--json", home=out / "home"))["nodes"]
    generators = [it for it in hosts if not it.nodes]
    for host in hosts:
        (folder := out / host.address).mkdir()
        for name in host.nodes:
            shutil.copytree(out / "cluster/nodes" / name, folder / name)
        if not host.nodes:
            shutil.copytree(out / "home", folder / "home")
            host.url = ",".join(it["url"] for it in nodes if it["region"] == host.region)
            near = [it for it in generators if it.region == host.region]
            host.part = f"{near.index(host) + 1}/{len(near)}"
            host.part_of_all = f"{generators.index(host) + 1}/{len(generators)}"
        (folder / DESCRIPTION).write_text(json.dumps(asdict(host)))


def running(host: Host, options: Options) -> dict[str, int]:
    """The process of each node that `start` has started here, and that has not ended."""
    processes = {}
    for name in host.nodes:
        try:
            pid = int((options.data / name / "pid").read_text())
            if bytes(options.data / name) in Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0"):
                processes[name] = pid
        except (OSError, ValueError):
            pass
    return processes


def start(host: Host, options: Options) -> None:
    """Start each of the host's nodes that is not running"""
    for name in sorted(host.nodes.keys() - running(host, options).keys()):
        folder, port = private_copy(options.folder / name, options.data / name), host.nodes[name]
        if options.new_disks:
            ogv(options, "node", folder, "--new-disk")
            if options.packs:
                (options.packs / name).mkdir(parents=True, exist_ok=True)
                (folder / "data/packs").symlink_to((options.packs / name).resolve())
        listen = options.listen or host.address
        command = [
            options.ogv,
            "node",
            folder,
            f"--listen={listen}:{port}",
            f"--monitor={host.address}:{port + 1}",
        ]
        with (options.out / f"{name}.log").open("a") as log:
            node = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )
        (folder / "pid").write_text(str(node.pid))


def send(host: Host, options: Options, number: signal.Signals) -> None:
    for pid in running(host, options).values():
        os.kill(pid, number)


def stop(host: Host, options: Options) -> None:
    """Kill the host's nodes, as a crash would"""
    sleep_until(options.start_at)
    for pid in running(host, options).values():
        # A large process takes long to end, and has its data locked meanwhile. This becomes readable once it has.
        handle = os.pidfd_open(pid)
        signal.pidfd_send_signal(handle, signal.SIGKILL)
        select.select([handle], [], [])


def freeze(host: Host, options: Options) -> None:
    """Pause the host's nodes for some seconds"""
    sleep_until(options.start_at)
    send(host, options, signal.SIGSTOP)
    try:
        time.sleep(options.seconds)
    finally:
        send(host, options, signal.SIGCONT)


def metrics(host: Host, node: str) -> dict[str, float]:
    """All but the buckets of histograms. Labels follow the name, as in `calls_total:save:put_off`."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    page = opener.open(f"http://{host.address}:{host.nodes[node] + 1}/metrics", timeout=30).read().decode()
    return {
        ":".join([name, *re.findall(r'"(.*?)"', labels)]): float(value)
        for name, labels, value in re.findall(r"^ogv_(\w+)(\{.*\})? (\S+)$", page, re.MULTILINE)
        if not name.endswith("_bucket")
    }


def counters(host: Host) -> Counter[str]:
    """The totals of the host's nodes."""
    totals: Counter[str] = Counter()
    for node in host.nodes:
        totals.update(
            {name: it for name, it in metrics(host, node).items() if re.search(r"_(total|count)\b", name)}
        )
    return totals


def record(host: Host, options: Options) -> None:
    """Append each node's metrics to a file, for minutes.py, until this is ended"""
    while True:
        time.sleep(options.every - time.time() % options.every)
        for node in host.nodes:
            # A node that is down leaves a gap.
            with suppress(OSError, HTTPException), (options.out / f"{node}.metrics").open("a") as file:
                print(json.dumps(metrics(host, node) | {"at": time.time()}), file=file)


def profile(host: Host, options: Options) -> None:
    """Count the nodes' calls by kind, and have `perf` sample them"""
    sleep_until(options.start_at)
    stem, samples = options.out / f"{options.name}@{host.address}", options.data / "perf.data"
    began, before = time.time(), counters(host)
    pids = ",".join(map(str, running(host, options).values()))
    sample = ["record", "-q", "--event=cpu-clock", "--freq=499", f"--pid={pids}", f"--output={samples}"]
    perf = shutil.which(options.perf) and subprocess.Popen(
        [options.perf, *sample, "sleep", str(options.seconds)]
    )
    sleep_until(began + options.seconds)
    after, seconds = counters(host), time.time() - began
    rates = {name: (total - before[name]) / seconds for name, total in after.items()}
    Path(f"{stem}.calls").write_text(json.dumps(rates))
    if not perf or perf.wait():
        sys.exit(
            f"the calls are counted, but {options.perf} is missing or has failed; name another with --perf"
        )
    with Path(f"{stem}.profile").open("w") as text:
        report = ["report", "--stdio", "--quiet", "--fields=sample,symbol", f"--input={samples}"]
        subprocess.run([options.perf, *report], stdout=text, check=True, preexec_fn=lambda: os.nice(19))


def wait(host: Host, options: Options) -> None:
    """Wait until every node is ready and has no alarm"""
    deadline = time.time() + options.seconds
    while time.time() < deadline:
        try:
            ask(host, options, "cluster", "status", "--check", "--timeout=5")
            break
        except subprocess.CalledProcessError:
            time.sleep(2)
    print(ask(host, options, "cluster", "status", "--check"), end="")


def bench(host: Host, options: Options, *more: str | Path) -> str:
    return ask(host, options, "bench", "--region", host.region, "--part", host.part, *more, *options.bench)


def import_tree(host: Host, options: Options) -> None:
    """Grant this generator's keys, and import its share of the files"""
    print(bench(host, options, "--setup-only"), end="")


def load(host: Host, options: Options) -> None:
    """Run this generator's part of a load, and keep the ids of all that is acknowledged"""
    report, ids = options.out / f"{options.name}@{host.address}.jsonl", options.data / "acknowledged"
    print(
        bench(host, options, f"--start-at={options.start_at}", "--report", report, "--acknowledged", ids),
        end="",
    )


def find(host: Host, options: Options) -> None:
    """Look in every region for each operation that was acknowledged to this generator"""
    print(ask(host, options, "bench", "--find", options.data / "acknowledged"), end="")


def token(host: Host, options: Options) -> None:
    """Print a cut for `replay --at`"""
    print(json.loads(ask(host, options, "digest", "--json"))["token"])


def replay(host: Host, options: Options) -> None:
    """Replay everything and compare each region's digests, or with --at, replay this generator's share for `compare`"""
    if not options.at:
        return print(ask(host, options, "verify", "--every-region"), end="")
    sums = ask(host, options, "verify", "--at", options.at, "--part", host.part_of_all)
    (options.out / f"{host.address}.sums").write_text(sums)


def compare(host: Host, options: Options) -> None:
    """Add up the shares of a replay that are in a directory, and compare each region's digests"""
    print(ask(host, options, "verify", "--every-region", "--sum", *options.results.rglob("*.sums")), end="")


def merge(options: Options) -> None:
    """Add up the reports, counts and profiles of one load, from anywhere in a directory"""

    def files(suffix: str) -> list[Path]:
        return sorted(options.results.rglob(f"{options.name}@*.{suffix}"))

    if not files("jsonl"):
        sys.exit(f"{options.results} has no report of a load called {options.name}")
    status = subprocess.run([options.ogv, "bench", *options.bench, "--merge", *files("jsonl")], check=False)
    if files("calls") and "--json" not in options.bench:
        show_counts({it.stem.partition("@")[2]: json.loads(it.read_text()) for it in files("calls")})
        show_profiles(files("profile"))
    status.check_returncode()


def show_counts(hosts: dict[str, dict[str, float]]) -> None:
    rates: Counter[str] = Counter()
    for each in hosts.values():
        rates.update(each)
    print(
        "\nBusy cores, while profiled:",
        *(f"{name} {it['cpu_seconds_total']:.2f}" for name, it in hosts.items()),
    )
    print(f"{'Kind of call':28}{'a second':>10}{'cores':>8}")
    kinds = [
        (name.partition(":")[2], rate) for name, rate in rates.most_common() if "call_seconds_count:" in name
    ]
    for kind, rate in filter(lambda it: it[1] >= 0.5, kinds):
        print(f"{kind:28}{rate:10.0f}{rates[f'call_cpu_seconds_total:{kind}']:8.2f}")


def show_profiles(profiles: list[Path]) -> None:
    samples: Counter[str] = Counter()
    for path in profiles:
        for count, symbol in re.findall(r"^\s*(\d+)\s+(.+?)\s*$", path.read_text(), re.MULTILINE):
            samples[symbol] += int(count)
    for symbol, count in samples.most_common(ROWS):
        print(f"{count / samples.total():6.1%}  {symbol[:150]}")


OPTIONS: dict[str, dict[str, Any]] = {
    "hosts": {"type": Path},
    "results": {"type": Path},
    "--out": {"type": Path, "required": True, "help": "a directory for what this step writes"},
    "--port": {"type": int, "default": 7420, "help": "a host's first port; each node takes two"},
    "--placement": {"choices": ["global", "regional"], "default": "global"},
    "--new-disks": {"action": "store_true", "help": "for the first start on these disks"},
    "--packs": {
        "type": Path,
        "help": "with --new-disks, keep the packs in this directory, apart from the views",
    },
    "--listen": {"help": "an address to listen on, if not the host's own"},
    "--name": {"required": True, "help": "of the load, for its files"},
    "--start-at": {"type": int, "required": True, "help": "in seconds since 1970"},
    "--seconds": {"type": float, "required": True},
    "--every": {"type": float, "default": 60, "help": "seconds"},
    "--perf": {"default": "perf"},
    "--at": {"help": "what `token` printed"},
}
ANYWHERE: dict[str, tuple[Callable[[Options], None], str]] = {
    "lay-out": (lay_out, "hosts --out --port --placement"),
    "merge": (merge, "results --name"),
}
Step = tuple[Callable[[Host, Options], None], str]
WITH_NODES: dict[str, Step] = {
    "start": (start, "--out --new-disks --packs --listen"),
    "record": (record, "--out --every"),
    "profile": (profile, "--out --name --start-at --seconds --perf"),
    "freeze": (freeze, "--start-at --seconds"),
    "stop": (stop, "--start-at"),
}
ON_GENERATORS: dict[str, Step] = {
    "wait": (wait, "--seconds"),
    "import": (import_tree, ""),
    "load": (load, "--out --name --start-at"),
    "find": (find, ""),
    "token": (token, ""),
    "replay": (replay, "--out --at"),
    "compare": (compare, "results"),
}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    steps = parser.add_subparsers(dest="step", required=True)
    for name, (function, wanted) in [*ANYWHERE.items(), *WITH_NODES.items(), *ON_GENERATORS.items()]:
        step = steps.add_parser(name, help=function.__doc__, description=function.__doc__)
        step.add_argument("--ogv", default="ogv", help="the binary, if it is not on the PATH")
        if name not in ANYWHERE:
            step.add_argument("folder", type=Path, help="this host's, from lay-out")
            step.add_argument(
                "data", type=lambda it: Path(it).resolve(), help="a directory for this host's data"
            )
        for option in wanted.split():
            step.add_argument(option, **OPTIONS[option])
    words = sys.argv[1:]
    own = words.index("--") if "--" in words else len(words)
    options = parser.parse_args(words[:own], Options(bench=words[own + 1 :]))
    if options.step in ANYWHERE:
        return ANYWHERE[options.step][0](options)
    host = Host(**json.loads((options.folder / DESCRIPTION).read_text()))
    if options.step in (own_steps := WITH_NODES if host.nodes else ON_GENERATORS):
        for directory in options.data, vars(options).get("out", options.data):
            directory.mkdir(parents=True, exist_ok=True)
        own_steps[options.step][0](host, options)


if __name__ == "__main__":
    try:
        main()
    except subprocess.CalledProcessError as failure:
        sys.exit(failure.returncode)
    except OSError as failure:
        sys.exit(str(failure))
