"""The two kinds of run. Each writes a record, and checks nothing."""

import contextlib
import subprocess
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .access import GaveUp, Target, ogv_environment
from .cluster import Cluster
from .ending import Ending
from .faults import Faults
from .load import Load
from .record import Recorder
from .survey import surveying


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

    def load(self, target: Target) -> Load:
        return Load(target, self.seed, self.seconds, self.agents, self.people, self.patience)


@contextlib.contextmanager
def local_cluster(
    plan: Plan, nodes: int, placement: str, round_trips: str, readers: int = 0
) -> Iterator[tuple[Cluster, Target]]:
    with contextlib.closing(Recorder(plan.record)) as recorder:
        cluster = Cluster(plan.ogv, plan.scratch, recorder, plan.patience)
        try:
            cluster.create(nodes, placement, round_trips)
            if readers:
                cluster.add_readers(readers)
            ca = cluster.directory / "ca.pem"
            target = Target(cluster.urls(), ca, cluster.key, plan.ogv, plan.scratch, recorder)
            cluster.on_urls = lambda urls: setattr(target, "urls", urls)
            yield cluster, target
        except GaveUp as trouble:
            recorder.add("trouble", what=str(trouble))
        finally:
            cluster.stop()


@contextlib.contextmanager
def extra_load(target: Target, rate: int, seconds: float) -> Iterator[None]:
    """`ogv bench` beside the clients. Its verdict on speed means nothing under faults, so it is stopped."""
    command = [target.ogv, "bench", "--url", ",".join(target.urls), "--files", "2000", "--rate", str(rate)]
    environment = ogv_environment(target.scratch)
    with (target.scratch / "bench.log").open("w") as log:
        subprocess.run([*command, "--setup-only"], check=True, env=environment, stdout=log, stderr=log)
        command += ["--seconds", str(int(seconds))]
        with subprocess.Popen(command, env=environment, stdout=log, stderr=log) as bench:
            try:
                yield
            finally:
                bench.kill()


def with_faults(
    plan: Plan, nodes: int, placement: str, round_trips: str, readers: int, kinds: list[str], bench: int
) -> None:
    with local_cluster(plan, nodes, placement, round_trips, readers) as (cluster, target):
        load = plan.load(target)
        beside = extra_load(target, bench, plan.seconds) if bench else contextlib.nullcontext()
        with beside, surveying(target), load.running():
            Faults(cluster, load.probe, plan.seed).run(plan.seconds, kinds)
        Ending(load).record()


def clients_only(plan: Plan, urls: list[str], ca: Path, key: Path) -> None:
    with contextlib.closing(Recorder(plan.record)) as recorder:
        load = plan.load(Target(urls, ca, key, plan.ogv, plan.scratch, recorder))
        print(f"Working in {load.project.root}/ for {plan.seconds:.0f} s. Faults may begin.", file=sys.stderr)
        with surveying(load.target), load.running():
            time.sleep(plan.seconds)
        print(f"Waiting up to {plan.patience:.0f} s for every node to be ready.", file=sys.stderr)
        Ending(load).record()
