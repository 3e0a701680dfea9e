"""A seeded series of faults, all within what docs/operating.md says that the promises survive."""

import random
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from .cluster import Cluster
from .record import Json

CUT_TAKES_S = 0.5
"""How long a cut is given to reach every node, before writes are held to it."""


class Faults:
    def __init__(self, cluster: Cluster, placement: str, seed: int) -> None:
        self.cluster, self.placement, self.rng = cluster, placement, random.Random(seed)
        self.names = sorted(cluster.nodes)

    def run(self, seconds: float, kinds: list[str], longest_s: float = 4) -> None:
        """Deals every kind once, in a seeded order, before any comes again."""
        cluster, recorder = self.cluster, self.cluster.recorder
        deadline = time.monotonic() + seconds
        deck: list[str] = []
        while time.monotonic() < deadline:
            self._calm()
            deck = deck or self.rng.sample(kinds, len(kinds))
            self.inject(deck.pop(), self.rng.uniform(0.3, 1) * longest_s)
        recorder.add("calm", start=recorder.now(), rebuilds=self._rebuilds(cluster.status()))

    def inject(self, kind: str, hold_s: float) -> None:
        cluster, recorder = self.cluster, self.cluster.recorder
        began = recorder.now()
        fault = KINDS[kind](self)
        start = recorder.now()
        with ThreadPoolExecutor(1) as pool:
            restart = pool.submit(cluster.restart).result if fault.get("starts_at_once") else cluster.restart
            time.sleep(hold_s)
            recorder.add("fault", kind=kind, start=start, **fault)
            cluster.command("heal")
            cluster.send(self.names, signal.SIGCONT)
            restart()
        cluster.await_all("ready", lambda node: node["health"] == "ready")
        recorder.add("recovery", start=began, split="no_majority" in fault or "cut" in fault)
        if kind == "corrupt-packs":
            # Until it has scrubbed, a damaged node is still its group's one fault.
            cluster.await_all(
                "scrubbed",
                lambda node: node["name"] not in fault["nodes"] or node["metrics"].get("store_scrubs_total"),
            )

    def _calm(self) -> None:
        recorder = self.cluster.recorder
        start = recorder.now()
        time.sleep(self.rng.uniform(0.2, 1.5))
        recorder.add("calm", start=start, rebuilds=self._rebuilds(self.cluster.status()))

    @staticmethod
    def _rebuilds(status: list[Json]) -> list[str]:
        return [node["name"] for node in status if node["metrics"].get("rebuilds_total")]

    def _seats(self, count: int) -> list[str]:
        """That many of each group's nodes."""
        groups: dict[int, list[str]] = {}
        for name in self.names:
            groups.setdefault(self.cluster.nodes[name]["group"], []).append(name)
        return [name for seats in groups.values() for name in self.rng.sample(seats, count)]

    def _victims(self) -> list[str]:
        """A minority of at least one group."""
        seats = self._seats(1)
        return self.rng.sample(seats, self.rng.randint(1, len(seats)))

    def _urls(self, names: list[str]) -> list[str]:
        return [self.cluster.nodes[name]["url"] for name in names]

    def cut(self) -> Json:
        region = self.cluster.nodes[self.rng.choice(self.names)]["region"]
        names = [name for name in self.names if self.cluster.nodes[name]["region"] == region]
        self.cluster.command("cut", region)
        time.sleep(CUT_TAKES_S)
        return {"nodes": names, "no_majority": self._urls(names) if self.placement == "global" else []}

    def kill(self) -> Json:
        self.cluster.kill(names := self._victims())
        return {"nodes": names}

    def pause(self) -> Json:
        self.cluster.pause(names := self._victims())
        return {"nodes": names}

    def kill_all(self) -> Json:
        self.cluster.kill(self.names)
        return {"nodes": self.names}

    def no_majority(self) -> Json:
        self.rng.choice((self.cluster.kill, self.cluster.pause))(names := self._seats(2))
        return {"nodes": names, "no_majority": self._urls(self.names)}

    def wipe(self) -> Json:
        names = self._victims()
        # Crashes do not count as faults of a disk, so the others may stop in the same instant.
        self.cluster.kill(self.rng.choice((names, names, self.names)))
        for name in names:
            self.cluster.wipe(name)
        return {"nodes": names}

    def roll_back(self) -> Json:
        names = self._victims()
        for name in names:
            self.cluster.copy_disk(name)
        time.sleep(self.rng.uniform(0.5, 2))
        self.cluster.kill(self.rng.choice((names, names, self.names)))
        for name in names:
            self.cluster.roll_back(name)
        return {"nodes": names}

    def corrupt(self, part: str) -> Json:
        self.cluster.kill(names := self._victims())
        return {"nodes": names, "damage": [self.cluster.corrupt(name, part, self.rng) for name in names]}

    def cut_then_wipe(self) -> Json:
        """With global placement, one of a write's only two holders loses its disk."""
        behind = self.cut()["nodes"]
        time.sleep(self.rng.uniform(0.5, 2))
        name = self.rng.choice([name for name in self.names if name not in behind])
        self.cluster.kill([name])
        self.cluster.wipe(name)
        if self.rng.random() < 0.5:
            # The empty node then finds only the region that is behind.
            self.cluster.pause([other for other in self.names if other != name and other not in behind])
            self.cluster.command("heal")
        return {"nodes": [name], "cut": behind, "starts_at_once": True}


KINDS: dict[str, Callable[[Faults], Json]] = {
    "cut": Faults.cut,
    "kill": Faults.kill,
    "pause": Faults.pause,
    "wipe": Faults.wipe,
    "roll-back": Faults.roll_back,
    "corrupt-packs": lambda faults: faults.corrupt("packs"),
    "corrupt-views": lambda faults: faults.corrupt("views"),
    "kill-all": Faults.kill_all,
    "no-majority": Faults.no_majority,
    "cut-then-wipe": Faults.cut_then_wipe,
}
