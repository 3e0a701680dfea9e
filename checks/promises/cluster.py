"""A cluster on this machine, with a process for each node, and the harm that is done to it."""

import json
import os
import random
import shutil
import signal
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from multiprocessing.synchronize import Event as Flag
from pathlib import Path
from typing import Any

from ..overload import overloaded
from .record import Event, Log, now

REGIONS = ("east", "west", "north")
FAULTS = (
    "kill",
    "pause",
    "freeze",
    "wipe",
    "roll-back",
    "no-majority",
    "kill-all",
    "cut",
    "long-cut",
    "overload",
    "upgrade",
)
SECONDS = {
    "pause": (2, 4),
    "freeze": (8, 11),
    "kill-all": (1, 4),
    "cut": (6, 9),
    "long-cut": (16, 20),
    "overload": (8, 10),
}
PATIENCE = 60  # Seconds for which one call is retried, and for which nodes may take to be ready.
IDLE = 0.1  # A node that uses fewer cores than this for two seconds is idle.
CALMING = 30  # Each must be, so many seconds after the load has ended.


class Failed(Exception):
    """An error from any interface."""

    def __init__(self, code: str, text: str, retryable: bool) -> None:
        super().__init__(f"{code}: {text}")
        self.code, self.text, self.retryable = code, text, retryable


def answer(status: int, out: bytes, errors: bytes) -> Any:
    """What a command that was run with --json has said."""
    if not status:
        return json.loads(out or "null")
    try:
        error = json.loads(out)["error"]
    except (ValueError, KeyError):
        error = {"code": f"exit {status}", "message": errors.decode(errors="replace")[-500:]}
    raise Failed(error["code"], error["message"], status == 75)


def is_running(pid: int) -> bool:
    try:
        return len(os.listdir(f"/proc/{pid}/task")) > 1
    except OSError:
        return False


def seconds_used(pid: int) -> float:
    """Of processor time, and none if the process has ended."""
    try:
        ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    except OSError:
        return 0
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


@dataclass
class Site:
    """What every process of a run knows."""

    binary: str
    root: Path
    seed: int
    timeout: int  # Of a client's calls, in seconds.
    stop: Flag  # No more scenes are to begin.
    parted: Flag  # A region is cut off, or is about to be.
    imminent: Flag  # A fault is being made at this moment.
    nodes: list[Event] = field(default_factory=list)

    def log(self) -> Log:
        return Log(self.root / "record.jsonl")

    def key(self, name: str) -> Path:
        return self.root / "keys" / name

    def urls(self, region: str) -> list[str]:
        return [node["url"] for node in self.nodes if node["region"] == region]

    def cli(self, *args: object, **env: str) -> Any:
        command = [self.binary, "--json", *map(str, args)]
        done = subprocess.run(command, capture_output=True, timeout=600, check=False, env=os.environ | env)
        return answer(done.returncode, done.stdout, done.stderr)


class Cluster:
    def __init__(self, site: Site) -> None:
        self.site, self.log, self.dir = site, site.log(), site.root / "cluster"
        self.dice = random.Random(site.seed)

    def up(self, *options: object, **env: str) -> None:
        self.site.nodes = self.site.cli("cluster", "up", self.dir, *options, **env)["nodes"]

    def down(self) -> None:
        with suppress(Failed):
            self.site.cli("cluster", "down", self.dir)

    def ready(self) -> list[Event]:
        """Waits until the next fault is within what is promised. Gives nothing if that never happens."""
        began, nodes = now(), []
        while now() - began < PATIENCE:
            with suppress(Failed):
                nodes = self.site.cli("cluster", "status", self.dir)["nodes"]
            if nodes and all(node["health"] == "ready" for node in nodes):
                break
            time.sleep(0.3)
        states = {node["name"]: {"health": node["health"], "alarms": node["alarms"]} for node in nodes}
        self.log.note("health", began=began, nodes=states)
        return nodes if all(node["health"] == "ready" for node in nodes) else []

    def signal(self, nodes: Iterable[Event], number: int) -> None:
        for node in nodes:
            with suppress(ProcessLookupError):
                os.kill(node["pid"], number)
        time.sleep(0.2)

    @contextmanager
    def announced(self) -> Iterator[None]:
        self.site.imminent.set()
        time.sleep(0.15)
        yield
        self.site.imminent.clear()

    def usage(self) -> tuple[float, float, float]:
        """The time, the seconds of processor that the nodes have used, and those for which ours were idle."""
        used = sum(seconds_used(node["pid"]) for node in self.site.nodes)
        ours = {f"cpu{n}" for n in os.sched_getaffinity(0)}
        idle = sum(
            int(row[4])
            for row in map(str.split, Path("/proc/stat").read_text().splitlines())
            if row[0] in ours
        )
        return now(), used, idle / os.sysconf("SC_CLK_TCK")

    def cores(self, since: tuple[float, float, float]) -> Event:
        seconds, used, idle = (after - before for after, before in zip(self.usage(), since, strict=True))
        return {
            "nodes": round(used / seconds, 2),
            "idle": round(idle / seconds, 2),
            "of": len(os.sched_getaffinity(0)),
        }

    def calm_down(self) -> Event:
        """Waits until all nodes are idle at once, if that is in time. Gives the cores that each used last."""
        began = now()
        while True:
            start, before = now(), [seconds_used(node["pid"]) for node in self.site.nodes]
            time.sleep(2)
            cores = {
                node["name"]: round((seconds_used(node["pid"]) - used) / (now() - start), 2)
                for node, used in zip(self.site.nodes, before, strict=True)
            }
            if max(cores.values()) < IDLE or now() - began >= CALMING:
                return {"after": round(now() - began), "cores": cores}

    def victims(self, fault: str, status: list[Event]) -> list[Event]:
        """One seat of some groups, and perhaps a leaf; or two seats of every group; or all."""
        groups = defaultdict(list)
        for node, state in zip(self.site.nodes, status, strict=True):
            groups[state["group"]].append(node)
        leaves = groups.pop(None, [])
        seats = [self.dice.sample(group, len(group)) for group in groups.values()]
        if fault == "kill-all":
            return self.site.nodes
        if fault == "no-majority":
            return [node for group in seats for node in group[:2]]
        some = self.dice.sample(seats, self.dice.randint(1, len(seats)))
        return [group[0] for group in some] + self.dice.sample(leaves, min(1, len(leaves)))

    def cut(self, fault: str, seconds: float) -> Event:
        region = self.dice.choice(REGIONS)
        self.site.parted.set()
        time.sleep(1)
        with self.announced():
            began = now()
            self.site.cli("cluster", "cut", self.dir, region)
        start = now()
        time.sleep(seconds)
        event = self.log.note("fault", name=fault, began=began, start=start, region=region, hit=[])
        self.site.cli("cluster", "heal", self.dir)
        self.site.parted.clear()
        return event

    def overload(self, seconds: float) -> Event:
        def status() -> list[Event]:
            return list(self.site.cli("cluster", "status", self.dir)["nodes"])

        began = now()
        with overloaded(self.site.binary, self.site.nodes, status, os.environ):
            start = now()
            time.sleep(seconds)
            names = [node["name"] for node in self.site.nodes]
            return self.log.note("fault", name="overload", began=began, start=start, hit=names, paused=False)

    def upgrade(self, seconds: float) -> Event:
        """Two regions go on to another release, and back. Programs that use HTTP stay there, and the others move away."""
        began, regions = now(), self.dice.sample(REGIONS, 2)

        def start(region: str, **env: str) -> None:
            nodes = [node for node in self.site.nodes if node["region"] == region]
            with self.announced():
                self.signal(nodes, signal.SIGKILL)
            self.restart([node["name"] for node in nodes], **env)
            self.ready()

        for region in regions:
            start(region, OGV_TEST_NEXT_RELEASE="1")
        time.sleep(seconds)
        for region in regions:
            start(region)
        hit = [node["name"] for node in self.site.nodes if node["region"] in regions]
        return self.log.note("fault", name="upgrade", began=began, start=began, hit=hit, paused=False)

    def harm(self, fault: str, status: list[Event]) -> Event:
        """Makes one fault and undoes it. The fault was surely in force from `start` until the event's time."""
        seconds = self.dice.uniform(*SECONDS.get(fault, (4, 6)))
        if fault.endswith("cut"):
            return self.cut(fault, seconds)
        if fault == "overload":
            return self.overload(seconds)
        if fault == "upgrade":
            return self.upgrade(seconds)
        hit, began = self.victims(fault, status), now()
        if fault == "roll-back":
            self.signal(hit, signal.SIGSTOP)
            for node in hit:
                shutil.copytree(node["dir"], node["dir"] + ".old")
            self.signal(hit, signal.SIGCONT)
            time.sleep(2)
        pausing = fault in ("pause", "freeze") or (fault == "no-majority" and self.dice.random() < 0.5)
        with self.announced():
            self.signal(hit, signal.SIGSTOP if pausing else signal.SIGKILL)
        start = now()
        time.sleep(seconds)
        names = [node["name"] for node in hit]
        event = self.log.note("fault", name=fault, began=began, start=start, hit=names, paused=pausing)
        for node in hit if fault in ("wipe", "roll-back") else []:
            while is_running(node["pid"]) and now() < event["t"] + PATIENCE:
                time.sleep(0.1)
            shutil.rmtree(node["dir"])
            if fault == "roll-back":
                os.rename(node["dir"] + ".old", node["dir"])
        self.signal(hit if pausing else [], signal.SIGCONT)
        self.restart([] if pausing else names)
        return event

    def restart(self, killed: list[str], **env: str) -> None:
        """Starts what is not running, and notes any node that had stopped by itself."""
        before = {node["name"]: node["pid"] for node in self.site.nodes}
        until = now() + PATIENCE
        while True:
            try:
                self.up(**env)
                break
            except Failed as error:  # On a crowded machine, a killed process may keep its lock for a while.
                if not error.retryable or now() > until:
                    raise
                time.sleep(1)
        started = [node["name"] for node in self.site.nodes if node["pid"] != before[node["name"]]]
        self.log.note("restart", died=sorted(set(started) - set(killed)))
