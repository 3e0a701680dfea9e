"""Checks ogv's promises on real processes. See docs/promises.md."""

import argparse
import shutil
import sys
import tempfile
from pathlib import Path

from .access import GaveUp
from .faults import KINDS
from .model import History
from .outside import with_outside_faults
from .record import load
from .report import report
from .runs import Plan, Shape, clients_only, with_faults
from .upgrade import with_upgrade


def parser() -> argparse.ArgumentParser:
    common = argparse.ArgumentParser(add_help=False)
    add = common.add_argument
    add("--seed", type=int, default=Plan.seed, help="chooses the faults and the clients' steps")
    add("--seconds", type=float, default=Plan.seconds, help="how long the clients work")
    add("--agents", type=int, default=Plan.agents, help="clients of the HTTP API")
    add("--people", type=int, default=Plan.people, help="clients with working copies")
    add("--authors", type=int, default=Plan.authors, help="clients of the Python package")
    add("--patience", type=float, default=Plan.patience, help="seconds to wait for a recovery")
    add("--record", type=Path, help="where to keep the record; by default only a failing one is kept")
    add(
        "--keep",
        action="store_true",
        help="keep the run's directory, with its final bundle, if it passes too",
    )
    add("--ogv", default="ogv", help="the binary")

    top = argparse.ArgumentParser(prog="python3 -m checks.history", description=__doc__)
    modes = top.add_subparsers(dest="mode", required=True)
    local = argparse.ArgumentParser(add_help=False, parents=[common])
    add = local.add_argument
    add("--placement", choices=("global", "regional"), default="global")
    add("--nodes", type=int, choices=(3, 6, 9, 18), help="by default 3, or 9 with regional placement")
    add("--readers", type=int, default=0, help="more nodes in one region; most of them are leaves")
    add("--round-trips", default="0", metavar="MS,MS,MS", help="delays between the regions")
    add("--faults", nargs="+", choices=KINDS, default=list(KINDS), metavar="KIND", help=", ".join(KINDS))
    add("--bench", type=int, default=0, metavar="RATE", help="run `ogv bench` at this rate as well")
    modes.add_parser("run", parents=[local], help="start a cluster here, harm it, and check")
    add = modes.add_parser(
        "upgrade", parents=[local], help="the same, beginning with an older build"
    ).add_argument
    add("old", type=Path, help="the older binary")
    add = modes.add_parser("clients", parents=[common], help="use a running cluster, and check").add_argument
    add("--url", required=True, help="its nodes' URLs, comma-separated")
    add("--ca", required=True, type=Path, help="its ca.pem")
    add("--key", required=True, type=Path, help="a key that may grant agents")
    add = modes.add_parser("check", help="check a record again").add_argument
    add("record", type=Path)
    add("--faults", type=Path, metavar="FILE", help="the faults that you injected under `clients`")
    return top


def main() -> int:
    args = parser().parse_args()
    if args.mode == "check":
        events = load(args.record)
        try:
            events = with_outside_faults(events, args.faults) if args.faults else events
        except (OSError, ValueError) as error:
            sys.exit(f"The faults could not be used: {error}")
        return 0 if report(History(events)) else 1
    if not (ogv := shutil.which(args.ogv)):
        sys.exit(f"There is no program {args.ogv}. Build it, and put it on PATH or give --ogv.")
    scratch = Path(tempfile.mkdtemp(prefix="ogv-history-"))
    record = args.record or scratch / "record.jsonl"
    plan = Plan(
        str(Path(ogv).resolve()),
        scratch,
        record,
        args.seed,
        args.seconds,
        args.agents,
        args.people,
        args.patience,
        args.authors,
    )
    if args.mode in ("run", "upgrade"):
        nodes = args.nodes or (9 if args.placement == "regional" else 3)
        shape = Shape(nodes, args.placement, args.round_trips, args.readers)
        if args.mode == "run":
            with_faults(plan, shape, args.faults, args.bench)
        else:
            with_upgrade(plan, str(args.old.resolve()), shape, args.faults, args.bench)
    else:
        try:
            clients_only(plan, args.url.split(","), args.ca.resolve(), args.key.resolve())
        except GaveUp as trouble:
            sys.exit(f"The run could not start: {trouble}")
    if (passed := report(History(load(record)))) and not args.keep:
        shutil.rmtree(scratch)
        return 0
    print(f"The record is {record}. The run's other files are in {scratch}.")
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
