"""An upgrade from an older build: all nodes stop, and start again with this one."""

import dataclasses
import time

from .ending import Ending
from .faults import Faults
from .runs import Plan, Shape, extra_load, local_cluster
from .survey import surveying


def with_upgrade(plan: Plan, old: str, shape: Shape, kinds: list[str], bench: int) -> None:
    """Each build has half of `plan.seconds`, with the faults of `kinds`."""
    with local_cluster(dataclasses.replace(plan, ogv=old), shape) as (cluster, target):
        load = plan.load(target)
        faults = Faults(cluster, load.probe, plan.seed)
        with load.running():
            faults.run(plan.seconds / 2, kinds)
            # The clients are at work, so that some claims stay pending.
            began, outage = cluster.recorder.now(), faults.kill_all()
        cluster.ogv = target.ogv = plan.ogv
        cluster.recorder.add("upgrade", stamp=time.time() * 1000)
        faults.hold("kill-all", began, outage, 0)
        cluster.command("upgrade")
        workshop = load.running_workshop(plan.authors, plan.seconds / 2)
        with extra_load(target, bench), surveying(target), workshop, load.running():
            faults.run(plan.seconds / 2, kinds)
        Ending(load).record()
