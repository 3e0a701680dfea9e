"""Loads a cluster on this machine, harms it, records what clients are told, and judges the record."""

import argparse
import os
import shutil
import signal
import sys
import tempfile
import warnings
from pathlib import Path

import ogv

from . import doctor, judge, record
from .cluster import FAULTS
from .run import Run


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(__package__, description=__doc__)
    add = parser.add_argument
    add("--seed", type=int, default=1, help="chooses the faults and the scenes, but not their timing")
    add(
        "--seconds", type=int, default=120, help="how long new faults are begun; from 100, every kind is made"
    )
    add("--placement", choices=["global", "regional"], default="global")
    add("--nodes", type=int, default=9, help="nine or more, in three regions")
    add("--round-trips", default="60,100,150", help="between the regions, in ms")
    add("--faults", nargs="*", choices=FAULTS, default=list(FAULTS), metavar="FAULT", help=", ".join(FAULTS))
    add("--timeout", type=int, default=8, help="of the clients that play scenes and of the load, in seconds")
    add("--rate", type=int, default=240, help="edits a second in the steady load")
    add("--troupes", type=int, default=20, help="how many scenes are played at once")
    add("--bench", type=int, default=0, metavar="RATE", help="run `ogv bench` at this rate as well")
    add("--reading", type=int, default=45, metavar="SECONDS", help="the least time to allow for reading back")
    add("--keep", action="store_true", help="keep the record and the nodes' logs, even if nothing is broken")
    add("--judge", type=Path, metavar="RECORD", help="only judge a record that was kept")
    add("--show", metavar="SCENE", help="with --judge: tell the story of one scene, such as s/claims-3004")
    add("--doctor", type=Path, metavar="RECORD", help="spoil a record once for each check, which must notice")
    return parser.parse_args()


def main() -> int:
    options = parse()
    if options.doctor:
        return doctor.main(record.load(options.doctor))
    if options.judge:
        events = record.load(options.judge)
        return judge.show(events, options.show) if options.show else judge.report(events)

    binary = shutil.which(os.environ.get("OGV", "ogv"))
    if not binary:
        print("Set OGV to the ogv binary.", file=sys.stderr)
        return 2
    options.ogv = os.path.abspath(binary)
    root = Path(tempfile.mkdtemp(prefix="ogv-check-"))
    os.environ["OGV_HOME"] = str(root / "home")
    for name in ("OGV_URL", "OGV_KEY", "OGV_TIMEOUT", "OGV_LABELS"):
        os.environ.pop(name, None)
    warnings.simplefilter("ignore", ogv.IncompleteWarning)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    Run(options, root).record()
    status = judge.report(record.load(root / "record.jsonl"))
    if status or options.keep:
        for bulky in [root / "copies", root / "home", *root.glob("cluster/nodes/*/data")]:
            shutil.rmtree(bulky, ignore_errors=True)
        print(f"The record is {root / 'record.jsonl'}. The nodes' logs and a bundle are beside it.")
    else:
        shutil.rmtree(root)
    return status


if __name__ == "__main__":
    sys.exit(main())
