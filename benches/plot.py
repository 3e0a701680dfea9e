#!/usr/bin/env python3
"""Plots the timelines of `ogv bench --json` results: plot.py PICTURE LABEL=RESULT.json..."""

import json
import sys
from pathlib import Path

from matplotlib.figure import Figure

PANELS = {"landed_per_s": "Landed a second", "p99_ms": "p99, ms", "open_conflicts": "Open conflicts"}


def main(picture: str, runs: list[str]) -> None:
    figure = Figure(figsize=(9, 6.5), layout="constrained")
    panels = figure.subplots(len(PANELS), sharex=True, squeeze=False)[:, 0]
    for run in runs:
        label, _, path = run.rpartition("=")
        timeline = json.loads(Path(path).read_text())["timeline"]
        for panel, field in zip(panels, PANELS, strict=True):
            # A zero is an interval in which nothing ended, or no list of conflicts came back.
            points = [
                (step["second"], step[field]) for step in timeline if step[field] and step["landed_per_s"]
            ]
            panel.plot(*zip(*points, strict=True), label=label, linewidth=1)
    for panel, (field, title) in zip(panels, PANELS.items(), strict=True):
        panel.set(ylabel=title, yscale="linear" if field == "landed_per_s" else "log")
        panel.grid(alpha=0.3)
    panels[0].set_ylim(bottom=0)
    panels[0].legend(fontsize="small")
    panels[-1].set_xlabel("Seconds")
    figure.savefig(picture, dpi=90)


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2:])
