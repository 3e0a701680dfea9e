"""Keeps asking for the cluster's status, so that the record says what state the nodes were in."""

import contextlib
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from .access import Shell, Target
from .record import Json

EVERY_S = 1
FIELDS = ("name", "region", "address", "group", "takes_writes", "follows", "health", "alarms")
METRICS = ("rebuilds_total", "toll_seconds", "audits_total", "relayed_slices_total")


def survey(target: Target) -> None:
    start = target.recorder.now()
    outcome = Shell(target, "surveyor", target.key).unrecorded("cluster", "status")
    if not outcome["status"]:
        nodes = [brief(node) for node in outcome["answer"]["nodes"]]
        target.recorder.add("survey", start=start, placement=outcome["answer"]["placement"], nodes=nodes)


def brief(node: Json) -> Json:
    return {name: node[name] for name in FIELDS} | {name: node["metrics"].get(name, 0) for name in METRICS}


@contextlib.contextmanager
def surveying(target: Target) -> Iterator[None]:
    stop = threading.Event()

    def work() -> None:
        while not stop.wait(EVERY_S):
            survey(target)

    survey(target)
    with ThreadPoolExecutor(1) as pool:
        working = pool.submit(work)
        try:
            yield
        finally:
            stop.set()
        working.result()
