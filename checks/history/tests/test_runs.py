"""Short runs on real processes."""

from ..ending import Ending
from ..faults import KINDS, Faults
from ..model import History
from ..record import load
from ..report import coverage, report
from ..runs import clients_only, local_cluster


def test_the_promises_hold_through_every_kind_of_fault(plan):
    plan = plan(seconds=30, agents=6)
    with local_cluster(plan, 3, "global", "0") as (cluster, target):
        clients, faults = plan.load(target), Faults(cluster, "global", plan.seed)
        with clients.running():
            for kind in KINDS:
                faults.inject(kind, hold_s=0.5)
        Ending(clients).record()
    history = History(load(plan.record))
    assert report(history)
    assert coverage(history)["faults"].keys() == KINDS.keys()
    assert coverage(history)["operations"] > 0


def test_clients_alone_check_a_cluster_that_someone_else_runs(plan):
    theirs, ours = plan(), plan(seconds=1, agents=3)
    with local_cluster(theirs, 3, "global", "0") as (_, target):
        clients_only(ours, target.urls, target.ca, target.key)
    assert report(History(load(ours.record)))
