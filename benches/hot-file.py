#!/usr/bin/env python3
"""Many Python agents on one file, on a new local cluster. Prints a JSON line, and fails on a wrong answer.

hot-file.py overwrite --agents 300 --open 1000     agents replace lines, beside conflicts that stay open
hot-file.py append --agents 300                    agents append, with the file named in .ogvrules
hot-file.py overwrite --seconds 100 --cut 60       a region is cut off meanwhile, and goes on deciding if it can

Each agent has its own key and connection, and does the obvious thing: it reads the whole file, lands an edit,
and if that is held, lists its conflicts there and decides them. It uses the `ogv` package that is installed.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import random
import resource
import sys
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from threading import Barrier, Event
from typing import Any

import ogv
from harness import BUILT, Cluster, local_cluster, percentile

HOT, LINES, ORDINARY_LINES = "hot.rs", 3000, 200
# Agents are spread 50:30:20 over the regions.
REGIONS = [0, 1, 2, 0, 1, 0, 0, 1, 2, 0]
# After the load, how long work that has begun may take to end.
GRACE_S = 20
# How many edits that were read back as applied are looked at again at the end.
REVISITED = 2000
# An observer reads the lines of the last few seconds, this often.
OBSERVED_S, OBSERVE_EVERY_S = 5, 0.02
# Open conflicts and memory are sampled this often, and a cut begins this long into the load.
SAMPLE_S, CUT_AFTER_S = 10, 10


def line(writer: str, serial: int, part: int = 0) -> str:
    """Like no other line, and it names its writer."""
    return f"{writer} {serial} {part} = compute(value);\n"


def text(writer: str, lines: int) -> str:
    return "".join(line(writer, 0, part) for part in range(lines))


@dataclass
class Tally:
    """What some agents saw."""

    counts: Counter[str] = field(default_factory=Counter)
    landing_s: list[float] = field(default_factory=list)
    began: dict[str, float] = field(default_factory=dict)
    """For each line that was acknowledged, when its agent began on it."""
    problems: Counter[str] = field(default_factory=Counter)

    def add(self, other: "Tally") -> None:
        self.counts += other.counts
        self.landing_s += other.landing_s
        self.began |= other.began
        self.problems += other.problems

    def require(self, holds: bool, otherwise: str) -> None:
        if not holds:
            self.counts["wrong"] += 1
            self.problems[otherwise] += 1


@dataclass
class Member:
    name: str
    url: str
    key: Path


class Agent:
    def __init__(self, member: Member, repo: ogv.AsyncRepository, options: argparse.Namespace) -> None:
        self.name, self.repo, self.options = member.name, repo, options
        self.rng = random.Random(f"{options.seed} {member.name}")
        self.serial, self.tally = 0, Tally()
        self.applied: list[ogv.Landed] = []

    def new_lines(self, count: int) -> list[str]:
        self.serial += 1
        return [line(self.name, self.serial, part) for part in range(count)]

    async def land(self, path: str, edit: ogv.Edit, lines: list[str], due: float, end: float) -> ogv.Landed:
        tally, landed = self.tally, await self.repo.land(edit, message="Edit")
        if not landed.read_back:
            raise ogv.Error("no read-back in time", "not_read_back", True)
        tally.counts["landed" if time.time() < end else "landed_late"] += 1
        tally.landing_s.append(time.time() - due)
        tally.began |= dict.fromkeys(lines, due)
        tally.require([file.path for file in landed.files] == [path], "a read-back names other files")
        tally.require(bool(landed.conflicts) or not landed.held, "an edit is held, and no conflict names it")
        if landed.held:
            tally.counts["held"] += 1
        elif landed.files[0].fate == "applied":
            self.applied.append(landed)
        return landed

    async def overwrite(self, path: str, due: float, end: float) -> None:
        """Replaces one to three lines. In the hot file, 70% of edits fall in five places of 60 lines."""
        rng, size = self.rng, LINES if path == HOT else ORDINARY_LINES
        crowded = path == HOT and rng.random() < 0.7
        at = 600 * rng.randrange(5) + 300 + rng.randrange(60) if crowded else rng.randrange(size)
        file = await self.repo.read(path)
        self.tally.require(file.data.count(b"\n") == file.total_lines, "a read lacks lines")
        lines, total = self.new_lines(rng.randint(1, 3)), file.total_lines
        until = at + len(lines) + (total > size) - (total < size)
        edit = file.splice(min(at, total), min(until, total), "".join(lines))
        landed = await self.land(path, edit, lines, due, end)
        if landed.held and time.time() > end - self.options.seconds + self.options.undecided:
            for conflict in await self.repo.conflicts(path, mine=True):
                own = [each for each in conflict.contenders if each.author == self.name]
                self.tally.require(bool(own), "a list of one's own conflicts has someone else's")
                if any(not each.in_tree for each in own):
                    chosen = rng.choice([own[-1], conflict.contenders[0]])
                    await self.decide(self.repo.decide(conflict, keep=chosen.op))

    async def append(self, end: float) -> None:
        """The agent in examples/agent.py."""
        due, lines = time.time(), self.new_lines(1)
        file = await self.repo.read(HOT)
        if (await self.land(HOT, file.append(lines[0]), lines, due, end)).held:
            for conflict in await self.repo.conflicts(HOT, mine=True):
                await self.decide(self.repo.decide(conflict, keep_all=True))

    async def decide(self, decision: Awaitable[ogv.Landed]) -> None:
        await decision
        self.tally.counts["decisions"] += 1

    async def attempt(self, work: Awaitable[None]) -> None:
        try:
            await work
        except ogv.Error as error:
            self.tally.counts["failed"] += 1
            self.tally.problems[f"failed: {error.code}"] += 1

    async def paced(self, path: str, start: float, end: float) -> None:
        """Arrivals are Poisson. An agent has up to three in hand, and the time of those that wait runs on."""
        dues, due = [], start
        while (due := due + self.rng.expovariate(self.options.rate / self.options.agents)) < end:
            dues.append(due)
        self.tally.counts["offered"] += len(dues)
        arrivals = iter(dues)

        async def hand() -> None:
            for due in arrivals:
                await asyncio.sleep(due - time.time())
                if time.time() < end + 1:
                    await self.attempt(self.overwrite(path, due, end))

        await asyncio.gather(hand(), hand(), hand())

    async def appending(self, start: float, end: float) -> None:
        """Rests for up to 100 ms between lines."""
        await asyncio.sleep(start - time.time())
        while await asyncio.sleep(self.rng.uniform(0, 0.1), True) and time.time() < end:
            self.tally.counts["offered"] += 1
            await self.attempt(self.append(end))

    async def revisit(self, share: float) -> None:
        """Looks at what has become of some of its edits that were read back as applied."""
        await self.repo.latest()
        chosen = [landed for landed in self.applied if self.rng.random() < share]
        conflicts = await self.repo.conflicts(HOT, mine=True) if chosen else []
        in_tree = {each.op: each.in_tree for conflict in conflicts for each in conflict.contenders}
        for landed in chosen:
            if landed.op not in in_tree:
                try:
                    in_tree[landed.op] = (await self.repo.wait(landed, timeout=3)).files[0].fate == "applied"
                except TimeoutError:
                    # A conflict names it, and the list would have had that if the edit were waiting there.
                    in_tree[landed.op] = True
            self.tally.counts["revisited"] += 1
            self.tally.counts["displaced"] += not in_tree[landed.op]


async def work(members: list[Member], options: argparse.Namespace, gate: Barrier) -> list[Tally]:
    """One process's agents: first each on a file of its own, for comparison, and then all on the hot file."""
    repos = [await ogv.connect_async(member.url, key=member.key) for member in members]
    agents = [Agent(member, repo, options) for member, repo in zip(members, repos, strict=True)]

    async def phase(seconds: float, job: Callable[[Agent, float, float], Awaitable[None]]) -> Tally:
        await asyncio.to_thread(gate.wait)
        start = time.time()
        tasks = [asyncio.ensure_future(job(agent, start, start + seconds)) for agent in agents]
        _, stuck = await asyncio.wait(tasks, timeout=seconds + GRACE_S)
        total = Tally(Counter(stuck=len(stuck)))
        for task in tasks:
            if not task.cancel():
                task.result()
        for agent in agents:
            total.add(agent.tally)
            agent.tally = Tally()
        await asyncio.to_thread(gate.wait)
        return total

    ordinary = await phase(options.ordinary_seconds, lambda it, *times: it.paced(f"own/{it.name}", *times))
    for agent in agents:
        agent.applied.clear()
    if options.load == "append":
        hot = await phase(options.seconds, Agent.appending)
    else:
        hot = await phase(options.seconds, lambda agent, *times: agent.paced(HOT, *times))
    share = REVISITED * len(agents) / options.agents / max(1, sum(len(agent.applied) for agent in agents))
    hot.add(await phase(GRACE_S, lambda agent, *_: agent.attempt(agent.revisit(share))))
    return [ordinary, hot]


def work_in_process(
    members: list[Member], options: argparse.Namespace, gate: Barrier, skew: float
) -> list[Tally]:
    os.environ["FAKETIME"] = f"{skew:+}"
    time.sleep(2 if skew else 0)
    assert not skew or "faketime" in os.environ.get("LD_PRELOAD", ""), "--skew needs libfaketime preloaded"
    try:
        return asyncio.run(work(members, options, gate))
    except BaseException:
        gate.abort()
        raise


def observe(url: str, stop: Any) -> dict[str, float]:
    """When each appended line last came into one region's tree."""
    came: dict[str, float] = {}
    repo, shown, sizes = ogv.connect(url), set[str](), [(0.0, 0)]
    while not stop.wait(OBSERVE_EVERY_S):
        while len(sizes) > 1 and sizes[1][0] < time.time() - OBSERVED_S:
            sizes.pop(0)
        file = repo.read(HOT, start=min(size for _, size in sizes))
        now, lines = time.time(), set(file.text.splitlines(keepends=True))
        came |= dict.fromkeys(lines - shown, now)
        shown = lines
        sizes.append((now, file.total_lines))
    return came


def sample(cluster: Cluster, over: Event) -> list[tuple[int, int]]:
    """The first region's open conflicts and the nodes' memory in MiB, from the start of the load."""
    repo, samples = ogv.connect(cluster.url(0), timeout=300), []
    while True:
        samples.append((repo.read(HOT, 0, 0).open_conflicts, cluster.memory_bytes("VmRSS") >> 20))
        if over.wait(SAMPLE_S):
            return samples


def cut(cluster: Cluster, seconds: float) -> float:
    """Cuts a region off and heals it. Gives the seconds until every region has all that any had by then."""
    repos = [ogv.connect(node["url"], timeout=300) for node in cluster.nodes]
    time.sleep(CUT_AFTER_S)
    cluster.run("cluster", "cut", cluster.directory, "west")
    time.sleep(seconds)
    for repo in repos:
        repo.read(HOT, 0, 0)
    tokens, began = [repo.token for repo in repos], time.time()
    cluster.run("cluster", "heal", cluster.directory)
    for repo in repos:
        for token in tokens:
            repo.observe(token)
        repo.read(HOT, 0, 0)
    return time.time() - began


async def leave_open(repo: ogv.AsyncRepository, count: int) -> None:
    """Opens conflicts that nobody will decide, each between two edits of one line."""
    places = range(1, LINES, 3)
    for first in range(0, count, len(places)):
        await repo.latest()
        file, serials = await repo.read(HOT), range(first + 1, count + 1)
        for side in range(2):
            edits = (
                file.splice(at, at + 1, line("absent", serial, side)) for at, serial in zip(places, serials)
            )
            await asyncio.gather(*(repo.land(edit, message="Contest") for edit in edits))


async def prepare(cluster: Cluster, members: list[Member], options: argparse.Namespace) -> int:
    """Gives the count of open conflicts."""
    [key] = cluster.keys(["absent"])
    repo = await ogv.connect_async(cluster.url(0), key=key, timeout=300)
    files = {f"own/{member.name}": text("absent", ORDINARY_LINES) for member in members}
    if options.load == "append":
        files |= {HOT: text("absent", 1), ".ogvrules": f"{HOT}=all\n"}
    else:
        files[HOT] = text("absent", LINES)
    await repo.land(*(ogv.create(*file) for file in files.items()), message="Start")
    if options.load == "overwrite":
        await leave_open(repo, options.open)
    await repo.latest()
    return (await repo.read(HOT)).open_conflicts


def check_end(cluster: Cluster, tally: Tally, appends: bool) -> int:
    """Checks the file and the regions' digests. Gives the count of open conflicts."""
    repo = ogv.connect(cluster.url(0), timeout=300)
    repo = repo.at(repo.latest())
    blamed, open_conflicts = repo.blame(HOT), repo.read(HOT).open_conflicts
    present = Counter(each.text for each in blamed)
    for each in blamed:
        tally.require(
            each.text.startswith(f"{each.author} "), "a line is credited to another than its writer"
        )
        tally.require(present[each.text] == 1, "a line is in the file twice")
    if appends:
        tally.counts["not_in_tree"] = len(tally.began.keys() - present.keys())
        tally.require(open_conflicts > 0 or not tally.counts["not_in_tree"], "an appended line is lost")
    cluster.run("verify", "--timeout", "300")
    return open_conflicts


def measure(cluster: Cluster, options: argparse.Namespace) -> dict[str, Any]:
    names = [f"a{number}" for number in range(options.agents)]
    urls = [cluster.url(REGIONS[number % 10]) for number in range(options.agents)]
    members = list(map(Member, names, urls, cluster.keys(names)))
    open_before, appends = asyncio.run(prepare(cluster, members, options)), options.load == "append"

    context, parts = multiprocessing.get_context("spawn"), min(options.processes, options.agents)
    with context.Manager() as manager, ProcessPoolExecutor(parts + 3, context) as pool:
        gate, stop = manager.Barrier(parts + 1), manager.Event()
        skews = [options.skew * (at / max(1, parts - 1) - 0.5) for at in range(parts)]
        workers = [
            pool.submit(work_in_process, members[at::parts], options, gate, skews[at]) for at in range(parts)
        ]

        def phase() -> float:
            """The nodes' processor time, in seconds."""
            gate.wait()
            before = cluster.cpu_seconds()
            gate.wait()
            return cluster.cpu_seconds() - before

        try:
            ordinary_cpu = phase()
            observers = [pool.submit(observe, cluster.url(at), stop) for at in range(3) if appends]
            with cluster.profiled(options.profile), ThreadPoolExecutor() as threads:
                samples = threads.submit(sample, cluster, over := Event())
                healed = threads.submit(cut, cluster, options.cut) if options.cut else None
                try:
                    hot_cpu = phase()
                finally:
                    over.set()
            time.sleep(2)
            stop.set()
            phase()
        finally:
            stop.set()
            tallies = [worker.result() for worker in workers]
        seen = [observer.result() for observer in observers]

    ordinary, hot = Tally(), Tally()
    for each in tallies:
        ordinary.add(each[0])
        hot.add(each[1])
    open_after, counts = check_end(cluster, hot, appends), hot.counts
    counts["wrong"] += ordinary.counts["wrong"]
    costs = [1e6 * cpu / max(1, len(it.landing_s)) for cpu, it in [(ordinary_cpu, ordinary), (hot_cpu, hot)]]
    figures: dict[str, Any] = {
        "offered_per_s": round(counts["offered"] / options.seconds),
        "landed_per_s": round(counts["landed"] / options.seconds),
        "p50_ms": round(1e3 * percentile(hot.landing_s, 50)),
        "p99_ms": round(1e3 * percentile(hot.landing_s, 99)),
        "server_cpu_us_per_edit": round(costs[1]),
        "ordinary_cpu_us_per_edit": round(costs[0]),
        "times_an_ordinary_edit": round(costs[1] / costs[0], 1),
        "displaced_percent": round(100 * counts["displaced"] / max(1, counts["revisited"]), 1),
        "open_conflicts": [open_before, open_after],
        "server_peak_mib": cluster.memory_bytes("VmHWM") >> 20,
        "open_and_mib": samples.result(),
    }
    if healed:
        figures["level_after_heal_s"] = round(healed.result(), 1)
    if appends:
        # A line that never came counts with the time that it had waited.
        stays = [max(came.get(it, time.time()) for came in seen) - began for it, began in hot.began.items()]
        figures |= {f"stays_p{percent}_ms": round(1e3 * percentile(stays, percent)) for percent in (50, 99)}
    return figures | {"counts": counts, "problems": ordinary.problems + hot.problems}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("load", choices=["overwrite", "append"])
    parser.add_argument("--ogv", type=Path, default=BUILT, help="the binary that runs the nodes")
    parser.add_argument("--agents", type=int, default=300)
    parser.add_argument("--rate", type=float, default=1000, help="overwrites offered a second")
    parser.add_argument(
        "--open", type=int, default=1000, help="conflicts opened before the overwriters start"
    )
    parser.add_argument("--undecided", type=float, default=0, help="seconds before any overwriter decides")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--ordinary-seconds", type=float, default=5, help="of edits to separate files, first")
    parser.add_argument("--round-trips", default="60,100,150")
    parser.add_argument("--placement", default="global")
    parser.add_argument(
        "--cut", type=float, default=0, metavar="SECONDS", help="for which a region is cut off"
    )
    parser.add_argument(
        "--skew", type=float, default=0, help="seconds between the agents' clocks, by libfaketime"
    )
    parser.add_argument("--processes", type=int, default=4, help="that the agents are spread over")
    parser.add_argument("--profile", type=Path, metavar="FILE", help="for perf's samples of the nodes")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    with local_cluster(options.ogv, round_trips=options.round_trips, placement=options.placement) as cluster:
        os.environ.pop("OGV_KEY", None)
        os.environ["OGV_HOME"] = cluster.env["OGV_HOME"]
        figures = measure(cluster, options)
    print(json.dumps(figures))
    sys.exit(figures["counts"]["wrong"] > 0)


if __name__ == "__main__":
    main()
