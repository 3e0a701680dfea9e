"""The two kinds of run. Each writes a record, and checks nothing."""

import contextlib
import subprocess
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .access import GaveUp, Shell, Target, ogv_environment
from .cluster import Cluster
from .ending import Ending
from .faults import Faults
from .load import Load
from .record import Recorder
from .survey import surveying

UNTIL_KILLED_S = 100_000


@dataclass(frozen=True)
class Plan:
    ogv: str
    scratch: Path
    record: Path
    seed: int = 1
    seconds: float = 60
    agents: int = 18
    people: int = 3
    patience: float = 120
    authors: int = 6

    def load(self, target: Target) -> Load:
        return Load(target, self.seed, self.seconds, self.agents, self.people, self.patience)


@dataclass(frozen=True)
class Shape:
    nodes: int = 3
    placement: str = "global"
    round_trips: str = "0"
    readers: int = 0


@contextlib.contextmanager
def local_cluster(plan: Plan, shape: Shape) -> Iterator[tuple[Cluster, Target]]:
    with contextlib.closing(Recorder(plan.record)) as recorder:
        cluster = Cluster(plan.ogv, plan.scratch, recorder, plan.patience)
        try:
            cluster.create(shape.nodes, shape.placement, shape.round_trips)
            if shape.readers:
                cluster.add_readers(shape.readers)
            ca = cluster.directory / "ca.pem"
            target = Target(cluster.urls(), ca, cluster.key, plan.ogv, plan.scratch, recorder)
            cluster.on_urls = lambda urls: setattr(target, "urls", urls)
            yield cluster, target
        except GaveUp as trouble:
            recorder.add("trouble", what=str(trouble))
        finally:
            cluster.stop()


@contextlib.contextmanager
def extra_load(target: Target, rate: int) -> Iterator[None]:
    """`ogv bench` beside the clients. Its speed means nothing under faults, but its wrong answers count."""
    if not rate:
        yield
        return
    shell, report = Shell(target, "bench", target.key), target.scratch / "bench.jsonl"
    command = [target.ogv, "bench", "--url", ",".join(target.urls), "--files", "2000", "--rate", str(rate)]
    environment = ogv_environment(target.scratch)
    with (target.scratch / "bench.log").open("w") as log:
        subprocess.run([*command, "--setup-only"], check=True, env=environment, stdout=log, stderr=log)
        command += ["--seconds", str(UNTIL_KILLED_S), "--no-digests", "--report", str(report)]
        with subprocess.Popen(command, env=environment, stdout=log, stderr=log) as bench:
            try:
                yield
            finally:
                bench.kill()
    figures = shell.unrecorded("bench", "--merge", str(report))["answer"]
    target.recorder.add("bench", **{name: figures.get(name) for name in ("counts", "error_examples")})
    if figures.get("wrong") != 0:
        target.recorder.add("trouble", what=f"the benchmark says {figures.get('wrong_examples', figures)}")


def with_faults(plan: Plan, shape: Shape, kinds: list[str], bench: int) -> None:
    with local_cluster(plan, shape) as (cluster, target):
        load = plan.load(target)
        workshop = load.running_workshop(plan.authors, plan.seconds)
        with extra_load(target, bench), surveying(target), workshop, load.running():
            Faults(cluster, load.probe, plan.seed).run(plan.seconds, kinds)
        Ending(load).record()


def clients_only(plan: Plan, urls: list[str], ca: Path, key: Path) -> None:
    with contextlib.closing(Recorder(plan.record)) as recorder:
        load = plan.load(Target(urls, ca, key, plan.ogv, plan.scratch, recorder))
        with surveying(load.target), load.running_workshop(plan.authors, plan.seconds), load.running():
            print(
                f"Working in {load.project.root}/ for {plan.seconds:.0f} s. Faults may begin.",
                file=sys.stderr,
            )
            time.sleep(plan.seconds)
        print(f"Waiting up to {plan.patience:.0f} s for every node to be ready.", file=sys.stderr)
        Ending(load).record()
