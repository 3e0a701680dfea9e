#!/usr/bin/env python3
"""Says where the time of a run's machines went: to computing, sending, disks or waiting.

`record` runs on each Linux host, beside its nodes or its generator. `table` reads what all have recorded.
"""

import argparse
import json
import time
from dataclasses import asdict, dataclass
from itertools import pairwise
from pathlib import Path
from statistics import median

PROGRAM = "ogv"
SECTOR = 512


@dataclass
class Sample:
    """A host's totals at one moment. Times are in clock ticks, unless they say otherwise."""

    at: float
    cores: int
    busy: int
    idle: int
    disk_wait: int
    stolen: int
    # Of the processes of `ogv`, by their ids: in the program, and in the kernel.
    own: dict[str, tuple[int, int]]
    resident: int
    sent: int
    packets: int
    read: int
    written: int


def processes() -> dict[str, list[str]]:
    found = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            name, _, fields = path.read_text().partition("(")[2].rpartition(")")
        except OSError:
            continue
        if name == PROGRAM:
            found[path.parent.name] = fields.split()
    return found


def sample(device: str) -> Sample:
    lines = Path("/proc/stat").read_text().splitlines()
    user, nice, system, idle, disk_wait, irq, soft, stolen = map(int, lines[0].split()[1:9])
    own, link = processes(), Path("/sys/class/net", device, "statistics")
    disks = [(it.parent / "stat").read_text().split() for it in Path("/sys/block").glob("*/device")]
    return Sample(
        at=time.time(),
        cores=sum(it.startswith("cpu") for it in lines) - 1,
        busy=user + nice + system + irq + soft,
        idle=idle,
        disk_wait=disk_wait,
        stolen=stolen,
        own={pid: (int(it[11]), int(it[12])) for pid, it in own.items()},
        resident=sum(int(it[21]) for it in own.values()) * 4096,
        sent=int((link / "tx_bytes").read_text()),
        packets=int((link / "tx_packets").read_text()),
        read=sum(int(it[2]) for it in disks) * SECTOR,
        written=sum(int(it[6]) for it in disks) * SECTOR,
    )


def record(options: argparse.Namespace) -> None:
    """Append a sample to a file every few seconds, until this is ended"""
    with options.file.open("a") as file:
        while True:
            print(json.dumps(asdict(sample(options.device))), file=file, flush=True)
            time.sleep(options.every - time.time() % options.every)


def shares(samples: list[Sample]) -> dict[str, float]:
    first, last = samples[0], samples[-1]
    seconds = last.at - first.at
    spent = {it: getattr(last, it) - getattr(first, it) for it in ("busy", "idle", "disk_wait", "stolen")}
    percent = 100 / sum(spent.values())
    program, kernel = (
        sum(
            times[side] - before.own.get(pid, (0, 0))[side]
            for before, after in pairwise(samples)
            for pid, times in after.own.items()
        )
        for side in (0, 1)
    )
    return {
        "cores": last.cores,
        "ogv %": program * percent,
        "its kernel %": kernel * percent,
        "others %": (spent["busy"] - program - kernel) * percent,
        "stolen %": spent["stolen"] * percent,
        "on disk %": spent["disk_wait"] * percent,
        "idle %": spent["idle"] * percent,
        "sent MB/s": (last.sent - first.sent) / seconds / 1e6,
        "packets/ms": (last.packets - first.packets) / seconds / 1e3,
        "read MB/s": (last.read - first.read) / seconds / 1e6,
        "wrote MB/s": (last.written - first.written) / seconds / 1e6,
        "GiB": last.resident / 2**30,
    }


def table(options: argparse.Namespace) -> None:
    """Print each host's shares between two moments, the least idle first"""
    hosts = {}
    for path in options.files:
        samples = (Sample(**json.loads(it)) for it in path.read_text().splitlines())
        if len(within := [it for it in samples if options.begin <= it.at <= options.end]) < 2:
            raise SystemExit(f"{path} has fewer than two samples between those moments")
        hosts[path.stem] = shares(within)
    rows = dict(sorted(hosts.items(), key=lambda it: it[1]["idle %"]))
    columns = list(next(iter(hosts.values())))
    rows["median"] = {it: median(host[it] for host in hosts.values()) for it in columns}
    rows["mean"] = {it: sum(host[it] for host in hosts.values()) / len(hosts) for it in columns}
    print(f"{'':16}", *(f"{it:>12}" for it in columns))
    for name, row in rows.items():
        print(f"{name:16}", *(f"{it:12.1f}" for it in row.values()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    steps = parser.add_subparsers(required=True)
    step = steps.add_parser("record", help=record.__doc__)
    step.add_argument("file", type=Path)
    step.add_argument("--device", required=True, help="the network device that carries the run")
    step.add_argument("--every", type=float, default=5, help="seconds")
    step.set_defaults(run=record)
    step = steps.add_parser("table", help=table.__doc__)
    step.add_argument("files", type=Path, nargs="+")
    step.add_argument("--begin", type=float, required=True, help="in seconds since 1970")
    step.add_argument("--end", type=float, required=True)
    step.set_defaults(run=table)
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
