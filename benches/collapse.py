#!/usr/bin/env python3
"""Checks that a cluster lives through an overload. It exits with 1 if not, and with 2 if the machine was too busy to tell.

collapse.py target/release/ogv [--shape fleet] [--capacity N] [SCENE...]

Three nodes and the load share all the cores that this process may use. Give it six or more, with nothing else on them.
The capacity is the highest rate that holds: all of it lands, with a p99 under 500 ms. Unless it is given, it is sought.

burst     A steady load runs at half of the capacity, and for 20 s a second raises the sum to three times the capacity.
          In the last half of that, 90% of the capacity must land, and the share that is held may be 1.5 times that at
          the capacity. The steady load must be back at its pace within 5 s.
sponsors  One person's agents make a twentieth of the capacity. Their p99 may double while another's offer all of it.
line      The same beside three times the capacity, so that there is a line to stand in. Their p99 may then triple.
"""

import argparse
import json
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, NoReturn

from harness import Cluster, local_cluster

STEP, BEFORE, BURST, AFTER = 10, 5, 20, 12
# A load needs this long to list the tree and connect, and a second more for so many clients or files.
LEAD, CLIENTS_PER_S, FILES_PER_S = 3, 3000, 100_000


@dataclass
class Loads:
    cluster: Cluster
    shape: str
    files: int

    def command(self, rate: float, *options: str) -> list[str]:
        load = [f"--shape={self.shape}", f"--files={self.files}", f"--rate={round(rate)}"]
        return [str(self.cluster.ogv), "bench", "--json", "--no-digests", *load, *options]

    def run(self, rate: float, *options: str, key: Path | None = None) -> Any:
        command, env = self.command(rate, *options), self.env(key)
        ran = subprocess.run(command, env=env, capture_output=True, text=True, check=False)
        if ran.returncode:
            sys.exit(f"FAIL: {ran.stderr[-600:]} {ran.stdout[-600:]}")
        return json.loads(ran.stdout)

    def env(self, key: Path | None) -> dict[str, str]:
        return self.cluster.env | ({"OGV_KEY": str(key)} if key else {})

    def start_time(self, rate: float) -> int:
        """When loads of this rate in all can begin, if they are started now."""
        return int(time.time() + LEAD + rate / 3 / CLIENTS_PER_S + self.files / FILES_PER_S)

    @contextmanager
    def running(self, rate: float, start: int, seconds: int, seed: int) -> Iterator[Path]:
        """Gives the load's report. It is not waited for, since it may take long to close its last conflicts."""
        report = self.cluster.root / f"{start}-{seed}.jsonl"
        options = [f"--start-at={start}", f"--seconds={seconds}", f"--seed={seed}", f"--report={report}"]
        quiet = subprocess.DEVNULL
        with subprocess.Popen(self.command(rate, *options), env=self.env(None), stdout=quiet) as load:
            try:
                yield report
            finally:
                load.kill()


@dataclass
class Capacity:
    rate: int
    held: float


def give_up(why: str) -> NoReturn:
    print("no verdict:", why)
    sys.exit(2)


def step(loads: Loads, rate: int) -> tuple[Capacity, bool]:
    result = loads.run(rate, f"--seconds={STEP}", f"--seed={rate}")
    landed, p99 = result["landed_per_s"], result["p99_ms"]
    held = result["counts"].get("held", 0) / max(1, landed * STEP)
    print(
        f"offered {rate}: {landed:.0f} landed, p50 {result['p50_ms']:.0f} ms, p99 {p99:.0f}, {held:.1%} held"
    )
    return Capacity(rate, held), landed >= 0.95 * rate and p99 < 500


def find_capacity(loads: Loads) -> Capacity:
    """Rises by a half, and from the last rate that held by a tenth."""
    best, rate = None, 500.0
    for rise in (1.5, 1.1):
        rate = best.rate * rise if best else rate
        while (tried := step(loads, round(rate)))[1]:
            best, rate = tried[0], rate * rise
    return best or give_up("not even 500 a second held")


def each_second(report: Path, *names: str, offset: int = 0) -> list[int]:
    rows = [json.loads(line) for line in report.read_text().split("\n")[:-1]]
    counts = [row["slice"]["counts"] for row in rows if "slice" in row]
    if any(it.get("wrong") for it in counts):
        sys.exit("FAIL: an answer was wrong")
    sums = [0] * offset + [sum(it.get(name, 0) for name in names) for it in counts]
    return (sums + [0] * (BEFORE + BURST + AFTER))[: BEFORE + BURST + AFTER]


def at_capacity(loads: Loads, rate: int) -> Capacity:
    """The share that is held is taken as in the burst, since that of a fleet rises through its first seconds."""
    report, late = loads.cluster.root / "capacity.jsonl", slice(BURST // 2, BURST)
    result = loads.run(rate, f"--seconds={BURST}", "--seed=2", f"--report={report}")
    held, landed = (sum(each_second(report, name)[late]) for name in ("held", "landed"))
    print(f"at the capacity of {rate}: {result['landed_per_s']:.0f} landed, p99 {result['p99_ms']:.0f} ms")
    return Capacity(rate, held / max(1, landed))


def judge(what: str, is_good: bool) -> bool:
    print("PASS:" if is_good else "FAIL:", what)
    return is_good


def burst(loads: Loads, capacity: Capacity) -> bool:
    pace, more, end = capacity.rate / 2, 2.5 * capacity.rate, BEFORE + BURST
    loads.run(more, "--setup-only")
    zero = loads.start_time(pace)
    with (
        loads.running(pace, zero, end + AFTER, 1) as steady,
        loads.running(more, zero + BEFORE, BURST, 2) as extra,
    ):
        time.sleep(zero + end + AFTER + 2.5 - time.time())

    def of_both(*names: str) -> list[int]:
        return list(map(int.__add__, each_second(steady, *names), each_second(extra, *names, offset=BEFORE)))

    own, landed = each_second(steady, "landed"), of_both("landed", "landed_late")
    print("all landed:", *landed)
    print("steady load:", *own)
    if sum(own[1:BEFORE]) < 0.9 * pace * (BEFORE - 1):
        give_up("half of the capacity did not hold before the burst")
    late = slice(end - BURST // 2, end)
    goodput = sum(landed[late]) / (BURST // 2) / capacity.rate
    held = sum(of_both("held")[late]) / max(1, sum(landed[late]))
    # It is back from the second after the last two in which it landed less than nine tenths of its pace.
    slow = [at + 1 for at in range(AFTER - 1) if sum(own[end + at : end + at + 2]) < 1.8 * pace]
    back = max(slow, default=0)
    back += own[end + back] < 0.9 * pace
    return all(
        [
            judge(f"{goodput:.0%} of the capacity landed in the burst", goodput >= 0.9),
            judge(f"{held:.1%} were held, against {capacity.held:.1%}", held <= 1.5 * capacity.held),
            judge(f"the steady load was back after {back if back < AFTER - 1 else 'over 10'} s", back <= 5),
        ]
    )


def sponsors(loads: Loads, capacity: Capacity, times: int = 1, allowed: int = 2) -> bool:
    key, rate, flood = loads.cluster.root / f"other{times}.key", capacity.rate / 20, times * capacity.rate
    loads.cluster.run("key", "new", key, "--name", key.stem)
    alone = loads.run(rate, f"--seconds={STEP}", "--seed=3", key=key)
    loads.run(flood, "--setup-only")
    zero = loads.start_time(flood)
    with loads.running(flood, zero, STEP + 2, 4):
        beside = loads.run(rate, f"--seconds={STEP}", "--seed=3", f"--start-at={zero + 2}", key=key)
    p99, share = beside["p99_ms"], beside["landed_per_s"] / alone["landed_per_s"]
    return judge(
        f"beside {flood} a second, another sponsor landed {share:.0%},"
        f" and its p99 went from {alone['p99_ms']:.0f} ms to {p99:.0f}",
        p99 <= allowed * alone["p99_ms"] and share >= 0.9,
    )


SCENES: dict[str, Callable[[Loads, Capacity], bool]] = {
    "sponsors": sponsors,
    "burst": burst,
    "line": partial(sponsors, times=3, allowed=3),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("ogv", type=Path)
    parser.add_argument("scenes", nargs="*", default=list(SCENES))
    parser.add_argument("--shape", choices=["peak", "fleet"], default="peak")
    parser.add_argument("--capacity", type=int)
    parser.add_argument("--files", type=int, default=50_000)
    args = parser.parse_intermixed_args()

    @contextmanager
    def fresh() -> Iterator[Loads]:
        with local_cluster(args.ogv, round_trips="60,100,150") as cluster:
            loads = Loads(cluster, args.shape, args.files)
            loads.run(500, "--seconds=2")
            yield loads

    rate = args.capacity
    if not rate:
        with fresh() as loads:
            rate = find_capacity(loads).rate
    with fresh() as loads:
        capacity = at_capacity(loads, rate)
        verdicts = [SCENES[name](loads, capacity) for name in args.scenes]
    sys.exit(0 if all(verdicts) else 1)


if __name__ == "__main__":
    main()
