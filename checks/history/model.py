"""A record, indexed for the checks."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property

from .cuts import Cut, Cuts, Subset
from .project import claim
from .record import Json

Sequel = tuple[str, str]
"""A step, a later attempt or a hold: which it is, and the operation that it follows."""


def is_withdrawal(answer: Json) -> bool:
    return "it is withdrawn" in answer.get("error", {}).get("message", "")


@dataclass(frozen=True)
class Violation:
    text: str
    events: tuple[Json, ...]


def violation(text: str, *events: Json) -> Violation:
    return Violation(text, events)


@dataclass(frozen=True)
class Reading:
    """A file as a client saw it. What its way of reading does not tell is None."""

    event: Json
    file: str
    cut: Cut
    lines: list[str]
    credits: list[tuple[str, str]] | None = None
    """Each line's author and operation."""
    name: str | None = None
    open_conflicts: int | None = None

    @property
    def content(self) -> list[str]:
        return self.lines + [self.name] if self.name else self.lines


class History:
    def __init__(self, events: list[Json]) -> None:
        self._by_type: dict[str, list[Json]] = defaultdict(list)
        for event in events:
            self._by_type[event["type"]].append(event)
        self.cuts = Cuts(self.events("pack"))
        self.final: Json = self.events("final")[0] if self.events("final") else {}
        self.has_ending = bool(self.final and self.events("pack"))
        self.logged = [item for event in self.final_calls("log") for item in event["answer"]["items"]]
        by_message = {item["message"]: item["op"] for item in self.logged}
        self.changes: list[Json] = []
        self.changes_of: dict[str, list[Json]] = defaultdict(list)
        for change in self.events("change"):
            if not change["op"] and (op := by_message.get(change["mark"])):
                change = {**change, "op": op, "parts": [op]}
            self.changes.append(change)
            for file in change["files"]:
                self.changes_of[file].append(change)
        self._subsets = {
            file: Subset(self.cuts, [change["op"] for change in changes])
            for file, changes in self.changes_of.items()
        }
        self.operations = [operation for pack in self.events("pack") for operation in pack["ops"]]
        self.claims = {operation["op"] for operation in self.operations if operation.get("is_claim")}
        self._sequels = self._find_sequels()

    def _find_sequels(self) -> dict[str, tuple[dict[str, Sequel], Subset]]:
        """For each file, the steps, attempts and holds that follow its changes, and where those are."""
        files = {change["op"]: set(change["files"]) for change in self.changes}
        found: dict[str, dict[str, Sequel]] = {file: {} for file in self.changes_of}
        for operation in (each for each in self.operations if "sequel" in each):
            kind, followed = operation["sequel"]
            files[operation["op"]] = {file for op in followed for file in files.get(op, ())}
            for file in files[operation["op"]] if kind not in ("renew", "refuse") else ():
                found[file][operation["op"]] = kind, followed[0]
        return {file: (ops, Subset(self.cuts, list(ops))) for file, ops in found.items()}

    @cached_property
    def _times_apart(self) -> list[Json]:
        if not any(survey["placement"] == "regional" for survey in self.events("survey")):
            return []
        if not self.events("calm"):
            return [{"start": 0, "end": math.inf}]
        return [recovery for recovery in self.events("recovery") if recovery["split"]]

    def wrote_apart(self, start: float, end: float) -> bool:
        """Whether regions may have written without hearing of each other at some time between these."""
        return any(time["start"] < end and start < time["end"] for time in self._times_apart)

    def events(self, kind: str) -> list[Json]:
        return self._by_type[kind]

    def calls(self, *names: str) -> list[Json]:
        """Those that were answered."""
        return [event for event in self.events("call") if event["call"] in names and event["status"] == 200]

    def commands(self, *names: str) -> list[Json]:
        """Those that succeeded."""
        return [
            event for event in self.events("command") if event["args"][0] in names and not event["status"]
        ]

    def final_calls(self, name: str) -> list[Json]:
        return [
            event
            for event in self.calls(name)
            if event["client"] == "auditor" and event["query"].get("at") == self.final.get("token")
        ]

    def with_cuts(self, events: list[Json]) -> Iterator[tuple[Json, Cut]]:
        """Each event with its answer's cut. Those whose packs are lost are reported once, elsewhere."""
        for event in events:
            if (cut := self.cuts.of(event["answer"]["token"])) is not None:
                yield event, cut

    def mask(self, file: str, cut: Cut) -> int:
        """Which of `changes_of[file]` the cut has."""
        return self._subsets[file].within(cut)

    def state(self, file: str, cut: Cut) -> tuple[int, int]:
        """All in a cut that bears on a file: its changes, and their sequels."""
        return self.mask(file, cut), self._sequels[file][1].within(cut)

    def sequels_between(self, file: str, old: Cut, new: Cut) -> list[Sequel]:
        """A file's sequels that are in only one of two cuts."""
        bits = reversed(bin(self.state(file, old)[1] ^ self.state(file, new)[1]))
        return [it for it, bit in zip(self._sequels[file][0].values(), bits, strict=False) if bit == "1"]

    def has_moved_on(self, file: str, token: str, by: float, but: str = "") -> bool:
        """Whether a change to a file, drafted by that time, is missing at a token or has a sequel that is."""
        cut = self.cuts.of(token) or {}
        followed = {op for it, (_, op) in self._sequels[file][0].items() if not self.cuts.holds(cut, it)}
        others = (it["op"] for it in self.changes_of[file] if it["end"] < by and it["op"] != but)
        return any(op in followed or not self.cuts.holds(cut, op) for op in others)

    def visible(self, file: str, cut: Cut) -> list[Json]:
        bits = reversed(bin(self.mask(file, cut)))
        return [change for change, bit in zip(self.changes_of[file], bits, strict=False) if bit == "1"]

    @cached_property
    def answered(self) -> list[Json]:
        """Every call and command that gave a token."""
        events = self.events("call") + self.events("command")
        return [
            event for event in events if isinstance(event["answer"], dict) and event["answer"].get("token")
        ]

    @cached_property
    def acknowledgements(self) -> list[tuple[Json, str]]:
        calls = [event for event in self.events("call") if event["call"] == "operations"]
        saved = [
            (event, result.get("op")) for event in calls for result in event["answer"].get("results", ())
        ]
        saved += [(event, event["answer"]["op"]) for event in self.commands("land", "tag")]
        return [(event, op) for event, op in saved if op]

    @cached_property
    def withdrawals(self) -> list[tuple[Json, str]]:
        """Each call that was told that its change is withdrawn, with that change."""
        return [
            (event, sent["id"])
            for event in self.events("call")
            if event["call"] == "operations" and is_withdrawal(event["answer"])
            for sent, result in zip(event["body"]["operations"], event["answer"]["results"], strict=True)
            if is_withdrawal(result)
        ]

    @cached_property
    def writers(self) -> dict[str, Json]:
        """The change that wrote each line or name. Every delete has the same name, so that is left out."""
        effects = ((change, effect) for change in self.changes for effect in change["files"].values())
        return {line: change for change, effect in effects for line in effect["adds"] if line != claim(None)}

    @cached_property
    def first_names(self) -> dict[str, str]:
        """Files by the claims that created them."""
        effects = (item for change in self.changes for item in change["files"].items())
        return {effect["adds"][-1]: file for file, effect in effects if "base" not in effect}

    @cached_property
    def readings(self) -> list[Reading]:
        readings = []
        for event, cut in self.with_cuts(self.calls("file")):
            file = event["answer"]
            credits = [(run["author"], run["op"]) for run in file["authors"] for _ in range(run["lines"])]
            name = claim(file["place"] and file["place"]["path"])
            lines = file["text"].splitlines(keepends=True)
            readings.append(
                Reading(event, event["query"]["file"], cut, lines, credits, name, file["open_conflicts"])
            )
        for event, cut in self.with_cuts(self.commands("blame")):
            blamed = event["answer"]["lines"]
            lines, credits = (
                [line["text"] for line in blamed],
                [(line["author"], line["op"]) for line in blamed],
            )
            readings.append(Reading(event, self.first_names[claim(event["args"][1])], cut, lines, credits))
        for event in self.events("checkout"):
            if (synced := self.cuts.of(event["token"])) is not None:
                readings.append(
                    Reading(event, event["file"], synced, event["text"].splitlines(keepends=True))
                )
        return readings
