"""A steady load of edits that have no rivals, by which rate and latency are measured, and probes of each node."""

import time
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial

import ogv

from .clients import Actor
from .cluster import REGIONS, Failed
from .http import Http
from .record import Event, now, short

PERIOD = 0.5  # Each writer begins an edit this often.
WINDOW = 3.0  # Rate and latency are taken over so many seconds.
CROWDED = 12.0  # On a machine that other programs fill, there is no point in waiting longer than this.
RECOVERY = 45.0  # They must be back this long after a fault is undone.


@dataclass(frozen=True)
class Pace:
    rate: float
    median: float
    p90: float

    def __str__(self) -> str:
        return f"{self.rate:.0f}/s, median {self.median * 1000:.0f} ms, p90 {self.p90 * 1000:.0f} ms"


def pace(edits: Sequence[Event], start: float, end: float, region: str = "") -> Pace:
    taken = sorted(
        e["t"] - e["began"] for e in edits if start <= e["t"] < end and region in ("", e["region"])
    )
    if not taken:
        return Pace(0, 0, 0)
    return Pace(len(taken) / (end - start), taken[len(taken) // 2], taken[len(taken) * 9 // 10])


def usual(edits: Sequence[Event], calm: Event) -> dict[str, Pace]:
    return {region: pace(edits, calm["start"], calm["t"], region) for region in REGIONS}


def is_back(edits: Sequence[Event], end: float, before: dict[str, Pace]) -> bool:
    """Whether every region is near its earlier pace. The margins allow for a busy machine."""
    paces = [(pace(edits, end - WINDOW, end, region), was) for region, was in before.items()]
    return all(
        got.rate >= 0.8 * was.rate and got.median <= 2 * was.median + 0.05 and got.p90 <= 3 * was.p90 + 0.15
        for got, was in paces
    )


def is_starved(cores: Event) -> bool:
    """Whether no processor was idle, although the nodes had few of them."""
    return bool(cores["idle"] < 1 and cores["nodes"] < cores["of"] / 3)


def write(actor: Actor, repo: ogv.Repository, path: str, edits: list[Event]) -> None:
    """Counts up in a file that nobody else changes."""
    time.sleep(actor.dice.uniform(0, PERIOD))
    count = 0
    while not actor.site.stop.is_set():
        began = now()
        file = actor.retry(lambda: repo.read(path))
        count += 1
        landed = actor.retry(partial(repo.land, file.write(f"{count}\n"), message="load"), repo)
        told = {
            "op": short(landed.op),
            "token": landed.token,
            "held": landed.held,
            "read": file.text,
            "count": count,
        }
        edits.append(actor.log.note("load", began=began, region=actor.region, path=path, **told))
        time.sleep(max(0, began + PERIOD - now()))


def probe(actor: Actor, node: Event, edits: list[Event]) -> None:
    """Asks one node for the latest state with no token, and for a file at some other client's token."""
    link = Http(actor.site, actor.name, [node["url"]])
    while not actor.site.stop.is_set():
        began = now()
        try:
            actor.log.note("latest", began=began, node=node["name"], **link.call("latest"))
            if edits and not actor.site.parted.is_set():
                last = edits[-1]
                got = link.call("file", path=last["path"], after=last["token"])
                told = {"token": got["token"], "text": got["text"], "count": last["count"]}
                actor.log.note("handed", node=node["name"], after=last["token"], **told)
        except Failed as error:
            if not error.retryable:
                actor.log.note("failed", what=f"probe of {node['name']}", code=error.code, text=error.text)
        time.sleep(0.2)
