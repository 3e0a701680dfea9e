"""Faults that someone else injected, turned into the events that a `run` records of its own."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .record import Json

KINDS = ("cut", "down", "damage", "other")
SLACK_S = 2
"""How wrong the times in the list may be."""


@dataclass(frozen=True)
class Fault:
    start: float
    end: float
    kind: str
    nodes: frozenset[str]


def with_outside_faults(events: list[Json], path: Path) -> list[Json]:
    """The new events cite line 0, as they are not in the record."""
    surveys = [event for event in events if event["type"] == "survey"]
    if not surveys:
        raise ValueError("the record has no survey of the nodes; make it with `clients`")
    faults = parse(path, events[0]["unix_time"], surveys[0]["nodes"])
    urls = {event["node"] for event in events if event["type"] == "call"}
    added = [{"type": "calm", "start": 0, "end": 0, "rebuilds": []}, *as_events(faults, surveys, urls)]
    return events + [{**event, "line": 0} for event in added]


def parse(path: Path, began: float, nodes: list[Json]) -> list[Fault]:
    named: dict[str, set[str]] = defaultdict(set)
    for node in nodes:
        named[node["name"]].add(node["name"])
        named[node["region"]].add(node["name"])
    regions, faults = {node["region"] for node in nodes}, []
    for number, line in enumerate(path.read_text().splitlines(), 1):
        match line.partition("#")[0].split():
            case []:
                pass
            case [start, end, kind, *who] if (
                kind in KINDS
                and set(who) <= named.keys()
                and (kind != "cut" or (len(who) == 1 and who[0] in regions))
            ):
                names = frozenset(name for each in who or regions for name in named[each])
                faults.append(Fault(float(start) - began, float(end) - began, kind, names))
            case _:
                raise ValueError(
                    f"line {number} of {path} is not `START END KIND NAME…`, with a kind among "
                    f"{', '.join(KINDS)}, names of this cluster's nodes or regions, and one region to a cut"
                )
    return faults


def as_events(faults: list[Fault], surveys: list[Json], urls: set[str]) -> Iterator[Json]:
    nodes = surveys[0]["nodes"]
    address = {node["name"]: node["address"] for node in nodes}
    groups: dict[int, set[str]] = defaultdict(set)
    for node in nodes:
        if node["group"] is not None:
            groups[node["group"]].add(node["name"])

    def lacking_majority(names: set[str]) -> int:
        return sum(2 * len(seats - names) <= len(seats) for seats in groups.values())

    def recovered(fault: Fault) -> float:
        ready = (
            survey["end"]
            for survey in surveys
            if survey["start"] > fault.end + SLACK_S
            and all(node["health"] == "ready" for node in survey["nodes"] if node["name"] in fault.nodes)
        )
        return next(ready, math.inf)

    for fault in faults:
        held = {"start": fault.start + SLACK_S, "end": fault.end - SLACK_S, "nodes": sorted(fault.nodes)}
        event = {"type": "fault", "kind": fault.kind, **held}
        if fault.kind == "cut" and surveys[0]["placement"] == "global":
            cut_off = {address[name] for name in fault.nodes}
            event["no_majority"] = [url for url in urls if url.partition("@")[2] in cut_off]
        if fault.kind == "damage":
            event |= {"damage": [], "end": fault.start - SLACK_S}
        yield event
        if fault.kind in ("cut", "other"):
            yield {"type": "recovery", "start": fault.start - SLACK_S, "end": recovered(fault), "split": True}

    down = [fault for fault in faults if fault.kind in ("down", "damage")]
    for start, end, names in spells([(f.start - SLACK_S, recovered(f), f.nodes) for f in down]):
        yield {"type": "recovery", "start": start, "end": end, "split": lacking_majority(names) > 0}
    for start, end, names in spells([(f.start + SLACK_S, f.end - SLACK_S, f.nodes) for f in down]):
        if lacking_majority(names) == len(groups):
            held = {"start": start, "end": end, "nodes": sorted(names)}
            yield {"type": "fault", "kind": "no-majority", **held, "no_majority": sorted(urls)}


def spells(spans: list[tuple[float, float, frozenset[str]]]) -> Iterator[tuple[float, float, set[str]]]:
    """Each time between two changes, with the nodes of all the spans that cover it."""
    for start, end in itertools.pairwise(sorted({time for span in spans for time in span[:2]})):
        yield (
            start,
            end,
            {name for low, high, names in spans if low <= start and end <= high for name in names},
        )
