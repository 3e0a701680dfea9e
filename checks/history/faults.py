"""A seeded series of faults, all within what docs/operating.md says that the promises survive."""

import random
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from ..overload import NoOverload, overloaded
from .access import GaveUp, ogv_environment
from .cluster import Cluster
from .layouts import Layouts
from .probe import Probe
from .record import Json

CUT_TAKES_S = 0.5
"""How long a cut is given to reach every node, before writes are held to it."""
STAND_IN_TAKES_S = 3
"""A copy that dies within about a second of a cut is outside the promise."""
GIVING_UP_TAKES_S = 6
"""A node leaves a group out of `latest` after 5 s of silence."""
OVERLOAD_S = 4


class Faults:
    def __init__(self, cluster: Cluster, probe: Probe, seed: int) -> None:
        self.cluster, self.probe, self.rng = cluster, probe, random.Random(seed)
        self.layouts = Layouts(cluster, probe.project, self.rng)
        self._shelved = self._shelve()

    @property
    def names(self) -> list[str]:
        return sorted(self.cluster.nodes)

    def run(self, seconds: float, kinds: list[str], longest_s: float = 4) -> None:
        """Deals every kind once, in a seeded order, before any comes again."""
        deadline = time.monotonic() + seconds
        deck: list[str] = []
        while time.monotonic() < deadline:
            self.note_calm(self.rng.uniform(0.2, 1.5))
            deck = deck or self.rng.sample(kinds, len(kinds))
            self.inject(deck.pop(), self.rng.uniform(0.3, 1) * longest_s)
        self.note_calm()

    def inject(self, kind: str, hold_s: float) -> None:
        began = self.cluster.recorder.now()
        self.hold(kind, began, KINDS[kind](self), hold_s)

    def hold(self, kind: str, began: float, fault: Json, hold_s: float) -> None:
        """Then undoes the fault, and waits until every node is ready."""
        cluster, recorder = self.cluster, self.cluster.recorder
        start = recorder.now()
        with ThreadPoolExecutor(1) as pool:
            restart: Callable[[], None] = cluster.restart
            if fault.get("starts_at_once"):
                restart = pool.submit(restart).result
            time.sleep(hold_s)
            if "serving" in fault:
                self.probe.require(**fault["serving"])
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

    def note_calm(self, seconds: float = 0) -> None:
        """Only a record with a calm is known to list its faults, and so is held to freshness between them."""
        recorder = self.cluster.recorder
        start = recorder.now()
        time.sleep(seconds)
        recorder.add("calm", start=start, rebuilds=self._rebuilds(self.cluster.status()))

    @staticmethod
    def _rebuilds(status: list[Json]) -> list[str]:
        return [node["name"] for node in status if node["metrics"].get("rebuilds_total")]

    def _seats(self, count: int) -> list[str]:
        """That many of each group's nodes."""
        groups: dict[int, list[str]] = {}
        for name in self.names:
            if (group := self.cluster.nodes[name]["group"]) is not None:
                groups.setdefault(group, []).append(name)
        return [name for seats in groups.values() for name in self.rng.sample(seats, count)]

    def _victims(self) -> list[str]:
        """A minority of at least one group, and up to three nodes without a seat."""
        seats = self._seats(1)
        others = [name for name in self.names if self.cluster.nodes[name]["group"] is None]
        others = self.rng.sample(others, self.rng.randint(0, min(3, len(others))))
        return self.rng.sample(seats, self.rng.randint(1, len(seats))) + others

    def _without(self, names: list[str]) -> Json:
        """The rest still take writes. They read every file too, if some region is whole."""
        nodes = self.cluster.nodes
        whole = {node["region"] for node in nodes.values()} - {nodes[name]["region"] for name in names}
        rest = self._urls([name for name in self.names if name not in names])
        return {"nodes": names, "serving": {"urls": rest, "reads": bool(whole), "writes": True}}

    def _urls(self, names: list[str]) -> list[str]:
        return [self.cluster.nodes[name]["url"] for name in names]

    def cut(self, around: str | None = None) -> Json:
        region = self.cluster.nodes[around or self.rng.choice(self.names)]["region"]
        names = [name for name in self.names if self.cluster.nodes[name]["region"] == region]
        self.cluster.command("cut", region)
        time.sleep(CUT_TAKES_S)
        urls, writes = self._urls(names), self.cluster.placement == "regional"
        serving = {"urls": urls, "reads": True, "writes": writes}
        return {"nodes": names, "no_majority": [] if writes else urls, "serving": serving}

    def long_cut(self) -> Json:
        """Lasts until the two sides have given each other up, so that their answers must say what they lack."""
        fault = self.cut()
        time.sleep(GIVING_UP_TAKES_S)
        self.probe.ask_for_latest(self._urls(self.names))
        return fault

    def overload(self) -> Json:
        """A client that is no part of the load must still be able to write."""
        cluster = self.cluster
        nodes, env = list(cluster.nodes.values()), ogv_environment(cluster.scratch)
        try:
            with overloaded(cluster.ogv, nodes, cluster.status, env):
                time.sleep(OVERLOAD_S)
                self.probe.require(self._urls(self.names), reads=False, writes=True)
        except NoOverload as trouble:
            raise GaveUp(str(trouble)) from None
        return {"nodes": []}

    def kill_then_cut(self) -> Json:
        """With regional placement, the node may hold a copy, for which another then stands in."""
        self.cluster.kill([name := self.rng.choice(self.names)])
        time.sleep(STAND_IN_TAKES_S)
        fault = self.cut(name)
        if self.cluster.placement == "global":
            return {"nodes": fault["nodes"], "no_majority": fault["no_majority"]}
        rest = self._urls([other for other in fault["nodes"] if other != name])
        return {**fault, "serving": {"urls": rest, "reads": False, "writes": True}}

    def behead(self) -> Json:
        """Stops a hub with the most leaves, and perhaps some or all of those."""
        nodes, leaves = self.cluster.nodes, {name: [name] for name in self.names}
        for name, node in nodes.items():
            leaves.get(node["follows"], []).append(name)
        most = max(map(len, leaves.values()))
        chain = self.rng.choice([chain for chain in leaves.values() if len(chain) == most])
        names = chain[: self.rng.randint(1, most)]
        self.rng.choice((self.cluster.kill, self.cluster.pause))(names)
        fault = self._without(names)
        near = [name for name in self.names if nodes[name]["region"] == nodes[chain[0]]["region"]]
        askers = chain[len(names) :] or [name for name in near if name not in names]
        fault["serving"]["urls"] = self._urls(askers) or fault["serving"]["urls"]
        return fault

    def kill(self) -> Json:
        self.cluster.kill(names := self._victims())
        return self._without(names)

    def pause(self) -> Json:
        self.cluster.pause(names := self._victims())
        return self._without(names)

    def lose_region(self) -> Json:
        """With global placement its disks go too. So does a leaf elsewhere, with the other leaves of its hub."""
        cluster, nodes = self.cluster, self.cluster.nodes
        region = nodes[self.rng.choice(self.names)]["region"]
        names = [name for name in self.names if nodes[name]["region"] == region]
        cluster.kill(names)
        if cluster.placement == "regional":
            return {**self._without(names), "no_majority": []}
        for name in names:
            cluster.wipe(name)
        if seatless := [name for name in self.names if name not in names and nodes[name]["group"] is None]:
            hub = nodes[chosen := self.rng.choice(seatless)]["follows"] or chosen
            chain = [name for name in seatless if hub in (name, nodes[name]["follows"])]
            cluster.kill(chain)
            names += chain
        return self._without(names)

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

    def roll_back_far(self) -> Json:
        """To a copy from before the faults and layouts since the last time."""
        self.cluster.kill(names := self._shelved)
        for name in names:
            self.cluster.roll_back(name, "shelved")
        self._shelved = self._shelve()
        return {"nodes": names}

    def _shelve(self) -> list[str]:
        for name in (names := self._seats(1)):
            self.cluster.copy_disk(name, "shelved")
        return names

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
    "long-cut": Faults.long_cut,
    "kill": Faults.kill,
    "pause": Faults.pause,
    "wipe": Faults.wipe,
    "roll-back": Faults.roll_back,
    "roll-back-far": Faults.roll_back_far,
    "corrupt-packs": lambda faults: faults.corrupt("packs"),
    "corrupt-views": lambda faults: faults.corrupt("views"),
    "lose-region": Faults.lose_region,
    "kill-all": Faults.kill_all,
    "no-majority": Faults.no_majority,
    "cut-then-wipe": Faults.cut_then_wipe,
    "kill-then-cut": Faults.kill_then_cut,
    "overload": Faults.overload,
    "behead": Faults.behead,
    "rebalance": lambda faults: faults.layouts.rebalance(),
    "grow": lambda faults: faults.layouts.grow(),
    "shrink": lambda faults: faults.layouts.shrink(),
    "retire": lambda faults: faults.layouts.retire(),
}
