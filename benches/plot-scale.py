#!/usr/bin/env python3
"""Plots the rates of `ogv bench --json` results against cores: plot-scale.py PICTURE CORES=RESULT.json..."""

import json
import sys
from pathlib import Path

from matplotlib.figure import Figure


def main(picture: str, runs: list[str]) -> None:
    results = {
        int(cores): json.loads(Path(path).read_text()) for cores, path in (run.split("=") for run in runs)
    }
    rates = [result["landed_per_s"] for result in results.values()]
    figure = Figure(figsize=(7, 3.6), layout="constrained")
    panel = figure.subplots()
    panel.plot(list(results), rates, "o-", label="The machines' cores")
    panel.plot(
        [result["servers"]["cores"] for result in results.values()], rates, "s--", label="Used by nodes"
    )
    panel.set(xlabel="Cores", ylabel="Landed a second", xlim=(0, None), ylim=(0, None))
    panel.grid(alpha=0.3)
    panel.legend(fontsize="small")
    figure.savefig(picture, dpi=90)


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2:])
