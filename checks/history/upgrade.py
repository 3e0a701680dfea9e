"""An upgrade from an older build, node by node and under load. That build's clients keep working throughout."""

import dataclasses
import time

from .ending import Ending
from .faults import Faults
from .runs import Plan, Shape, extra_load, local_cluster
from .survey import surveying

MIXED_FAULTS = ("cut", "pause")
"""Those that restart no node, so that each keeps the build that it has."""
REST_S = 2


def with_upgrade(plan: Plan, old: str, shape: Shape, kinds: list[str], bench: int) -> None:
    """The last half of `plan.seconds` is at the highest level, with the faults of `kinds` and both builds' clients."""
    with local_cluster(dataclasses.replace(plan, ogv=old), shape) as (cluster, target):
        load = plan.load(target)
        faults = Faults(cluster, load.probe, plan.seed)
        with extra_load(target, bench), surveying(target), load.running():
            time.sleep(REST_S)
            for name in faults.rng.sample(faults.names, len(faults.names)):
                faults.upgrade(name, plan.ogv)
                time.sleep(REST_S)
                faults.inject(faults.rng.choice(MIXED_FAULTS), REST_S)
            cluster.ogv = target.ogv = plan.ogv
            for person in load.people[1::2]:
                person.shell.program = plan.ogv
            time.sleep(REST_S)
            cluster.command("upgrade")
            with load.running_workshop(plan.authors, plan.seconds / 2):
                faults.run(plan.seconds / 2, kinds)
        Ending(load).record()
