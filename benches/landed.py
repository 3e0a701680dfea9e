#!/usr/bin/env python3
"""What lands against what is offered, for `peak` on three local nodes.

landed.py measure 0.6 target/release/ogv 6000 12000 18000 >> docs/images/landed.csv
landed.py draw docs/images/landed.csv docs/images/landed.svg

Each rate runs for 20 s on a new cluster with 100,000 files, and its last 10 s count. Drawing needs matplotlib.
"""

import argparse
import csv
import random
import time
from pathlib import Path

from collapse import Loads, each_second
from harness import local_cluster

FILES, SECONDS = 100_000, 20


def measure(ogv: Path, rate: int) -> int:
    with local_cluster(ogv, round_trips="60,100,150") as cluster:
        loads = Loads(cluster, "peak", FILES)
        loads.run(rate, "--setup-only")
        start = loads.start_time(rate)
        with loads.running(rate, start, SECONDS, random.randrange(1 << 30)) as report:
            time.sleep(start + SECONDS + 2.5 - time.time())
        return sum(each_second(report, "landed")[SECONDS // 2 : SECONDS]) // (SECONDS // 2)


def draw(data: Path, picture: Path) -> None:
    from matplotlib import rc_context
    from matplotlib.figure import Figure

    lines: dict[str, list[tuple[float, float]]] = {}
    for release, offered, landed in csv.reader(data.read_text().splitlines()):
        lines.setdefault(release, []).append((int(offered) / 1000, int(landed) / 1000))
    figure = Figure(figsize=(6.5, 3.6), layout="constrained")
    panel = figure.subplots()
    panel.axline((0, 0), slope=1, color="grey", linestyle=":", linewidth=1, label="All of it")
    for release, points in lines.items():
        panel.plot(*zip(*sorted(points), strict=True), marker="o", label=release)
    top = 1.2 * max(landed for points in lines.values() for _, landed in points)
    panel.set(xlabel="Offered, thousands a second", ylabel="Landed", xlim=(0, None), ylim=(0, top))
    panel.grid(alpha=0.3)
    panel.legend(loc="lower right")
    with rc_context({"svg.fonttype": "none", "svg.hashsalt": "ogv"}):
        figure.savefig(picture, metadata={"Date": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    jobs = parser.add_subparsers(dest="job", required=True)
    measuring, drawing = jobs.add_parser("measure"), jobs.add_parser("draw")
    measuring.add_argument("release")
    measuring.add_argument("ogv", type=Path)
    measuring.add_argument("rates", type=int, nargs="+")
    drawing.add_argument("data", type=Path)
    drawing.add_argument("picture", type=Path)
    args = parser.parse_args()
    if args.job == "draw":
        return draw(args.data, args.picture)
    for rate in args.rates:
        print(args.release, rate, measure(args.ogv, rate), sep=",", flush=True)


if __name__ == "__main__":
    main()
