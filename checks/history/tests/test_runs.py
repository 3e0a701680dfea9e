"""Short runs on real processes."""

import pytest

from ..ending import Ending
from ..faults import KINDS, Faults
from ..model import History
from ..promises_of_sets import owed_freshness
from ..record import load
from ..report import coverage, report, violations
from ..runs import Shape, clients_only, local_cluster


@pytest.fixture(scope="module")
def history(plan):
    """Of a run with every kind of fault."""
    plan = plan(seconds=30, agents=6)
    with local_cluster(plan, Shape()) as (cluster, target):
        clients = plan.load(target)
        faults = Faults(cluster, clients.probe, plan.seed)
        with clients.running_workshop(3, plan.seconds), clients.running():
            for kind in KINDS:
                faults.inject(kind, hold_s=0.5)
        faults.note_calm()
        Ending(clients).record()
    return History(load(plan.record))


def test_the_promises_hold_through_every_kind_of_fault(history):
    assert report(history)
    assert coverage(history)["faults"].keys() == KINDS.keys()
    assert coverage(history)["operations"] > 0
    assert coverage(history)["incomplete answers"] > 0
    assert owed_freshness(history)


def test_clients_alone_check_a_cluster_that_someone_else_runs(plan):
    theirs, ours = plan(), plan(seconds=1, agents=3, authors=2)
    with local_cluster(theirs, Shape()) as (_, target):
        clients_only(ours, target.urls, target.ca, target.key)
    assert report(History(load(ours.record)))


def test_a_real_loss_is_caught(plan):
    """Rolls back every disk at once, which no cluster can survive."""
    plan = plan(seconds=1, agents=1)
    with local_cluster(plan, Shape()) as (cluster, target):
        clients, names = plan.load(target), list(cluster.nodes)
        for name in names:
            cluster.copy_disk(name)
        (agent,) = clients.agents
        agent.api.timeout = plan.patience
        agent.edit("shared")
        cluster.kill(names)
        for name in names:
            cluster.roll_back(name)
        cluster.restart()
        clients.project.reads.clear()  # To repeat them would only wait for tokens that are gone.
        Ending(clients).record()
    found = violations(History(load(plan.record)))
    assert found["saved"] and found["tokens_last"]
