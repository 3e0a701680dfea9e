"""Which operations each token means, worked out from the final bundle."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable
from math import inf

from .formats import Position, decode_token
from .record import Event

Cut = tuple[int, ...]  # How many packs of each stream.


class Graph:
    def __init__(self, bundle: Event, events: Iterable[Event]) -> None:
        self.ops: dict[str, Event] = bundle["ops"]
        self.streams = {s: n for n, s in enumerate(sorted({position[0] for position, _ in bundle["packs"]}))}
        self.empty: Cut = (0,) * len(self.streams)
        self.closure: dict[Position, Cut] = {}
        for (stream, number), rests_on in bundle["packs"]:
            cut = list(self.union([*rests_on, (stream, number - 1)]))
            cut[self.streams[stream]] = number
            self.closure[stream, number] = tuple(cut)
        self.everything = self.union(self.closure)
        self._cuts: dict[str, Cut] = {}
        self._seen: list[list[tuple[int, float]]] = [[] for _ in self.streams]
        reached = self.empty
        for event in sorted((e for e in events if "token" in e), key=lambda e: float(e["t"])):
            cut_now = self.cut(event["token"])
            for index, (before, after) in enumerate(zip(reached, cut_now, strict=True)):
                if after > before:
                    self._seen[index].append((after, event["t"]))
            reached = tuple(map(max, reached, cut_now))

    def union(self, positions: Iterable[Position]) -> Cut:
        cuts = [self.closure.get((stream, number), self.empty) for stream, number in positions]
        return tuple(map(max, self.empty, self.empty, *cuts))

    def cut(self, token: str) -> Cut:
        if token not in self._cuts:
            self._cuts[token] = self.union(decode_token(token)[1])
        return self._cuts[token]

    def knows(self, token: str) -> bool:
        return all(position in self.closure for position in decode_token(token)[1])

    def has(self, cut: Cut, op: str) -> bool:
        if op not in self.ops:
            return False
        packs = self.ops[op]["packs"]
        return not packs or any(cut[self.streams[stream]] >= number for stream, number in packs)

    def covers(self, token: str, other: str) -> bool:
        return all(a >= b for a, b in zip(self.cut(token), self.cut(other), strict=True))

    def first_seen(self, op: str) -> tuple[float, Position]:
        """When some client first had a token with this operation, and the pack that it was in."""
        found = []
        for stream, number in self.ops[op]["packs"]:
            steps = self._seen[self.streams[stream]]
            at = bisect_left(steps, (number, -inf))
            found.append((steps[at][1] if at < len(steps) else inf, (stream, number)))
        return min(found)

    def signer(self, op: str) -> str:
        return str(self.ops[self.ops[op]["author"]]["name"]) if op in self.ops else ""

    def by_scene(self, scene_of_message: dict[str, str]) -> dict[str, list[str]]:
        """The operations on each scene's files, with those that nodes signed, in order of being seen."""
        home: dict[str, str] = {}
        found = defaultdict(list)
        for op, facts in self.ops.items():
            known = [scene_of_message.get(facts["message"]), *map(home.get, facts.get("about", []))]
            scene = next(filter(None, known), None)
            if scene:
                home |= dict.fromkeys([op, *facts.get("lists", [])], scene)
                found[scene].append(op)
        return {scene: sorted(ops, key=lambda op: self.first_seen(op)[0]) for scene, ops in found.items()}
