"""One run: start a cluster, load it, harm it, and then read back all that the checks need."""

import itertools
import multiprocessing
import random
import subprocess
import sys
import threading
import time
from argparse import Namespace
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import ogv

from . import keys, load, pushes, record, worker
from .backups import Backups
from .clients import Actor
from .cluster import PATIENCE, REGIONS, Cluster, Failed, Site
from .formats import Position, decode_token, encode_token, read_bundle
from .graph import Graph
from .record import Event, now

PROCESSES = 4
OVERTIME = 75  # Seconds that the first round of faults may take beyond --seconds.
STEPS = 48  # The most cuts at which one scene is read back.
PUSHERS = [f"pusher-{region}" for region in REGIONS]
SPAWN = multiprocessing.get_context("spawn")


class Run:
    def __init__(self, options: Namespace, root: Path) -> None:
        self.options, self.began = options, now()
        self.site = Site(
            options.ogv, root, options.seed, options.timeout, SPAWN.Event(), SPAWN.Event(), SPAWN.Event()
        )
        self.log, self.cluster = self.site.log(), Cluster(self.site)
        self.dice = random.Random(options.seed)
        self.edits: list[Event] = []
        self.undo = ExitStack()
        self.calmed: Event | None = None

    def say(self, text: str) -> None:
        print(f"{now() - self.began:5.0f} s  {text}", file=sys.stderr, flush=True)

    def hire(self, name: str, place: int = 0) -> Actor:
        return worker.hire(self.site, self.log, name, place, self.admin.latest())

    def spawn(self, target: Callable[..., None], *args: object) -> multiprocessing.process.BaseProcess:
        process = SPAWN.Process(target=target, args=(self.site, *args), daemon=True)
        process.start()
        self.undo.callback(process.terminate)
        return process

    def set_up(self) -> None:
        o, site = self.options, self.site
        for name in ("keys", "copies"):
            (site.root / name).mkdir()
        self.undo.callback(self.cluster.down)
        self.cluster.up(
            "--name=admin", "--nodes", o.nodes, "--placement", o.placement, "--round-trips", o.round_trips
        )
        regions = [node["region"] for node in site.nodes]
        self.log.note("run", seed=o.seed, placement=o.placement, regions=regions)
        self.admin = admin = ogv.connect(site.nodes[0]["url"])
        names = [name for n in range(o.troupes) for name in worker.cast_of(n)]

        def grant(name: str) -> None:
            admin.new_key(site.key(name), name=name, can_grant=name == "owner")

        with ThreadPoolExecutor(16) as pool:
            list(pool.map(grant, [*names, "judge", "load", "owner", "outsider", *PUSHERS]))
        site.cli("key", "new", site.key("keeper"), "--name=keeper", "--admin", "--url", site.nodes[0]["url"])
        admin.revoke("outsider")
        self.paths = [f"load/{n}" for n in range(round(o.rate * load.PERIOD))]
        admin.land(ogv.create(".ogvrules", "*.list=all\n*.lock=whole\n"), message="load")
        admin.land(*pushes.first_files(), message="load")
        # Files that are created together would share a node.
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(lambda path: admin.land(ogv.create(path, "0\n"), message="load"), self.paths))

    def errands(self) -> list[Callable[[], object]]:
        """What users of Git and an operator do meanwhile. Each errand is run again and again."""
        self.mirror, self.backups = pushes.Mirror(self.hire("judge", 1)), Backups(self.hire("keeper", 2))
        follow = partial(worker.in_threads, self.log, "mirror", [self.mirror.follow])
        (follower := threading.Thread(target=follow, daemon=True)).start()
        self.undo.callback(follower.join)
        self.undo.callback(self.mirror.closed.set)
        pushers = [pushes.Pusher(self.hire(name, n), self.mirror, n) for n, name in enumerate(PUSHERS)]
        keeper = self.hire("keeper", self.options.seed)
        errands: list[tuple[str, Callable[[], object]]] = [
            *(("push", pusher.push) for pusher in pushers),
            ("backup", self.backups.take),
        ]
        return [partial(worker.repeat, keeper, *errand) for errand in errands]

    def start_load(self) -> threading.Thread:
        writers = [self.hire("load", n) for n in range(9)]
        jobs: list[Callable[[], object]] = [
            partial(load.write, actor, actor.repo.with_key(actor.key), path, self.edits)
            for actor, path in zip(itertools.cycle(writers), self.paths)
        ]
        jobs += [partial(load.probe, writers[0], node, self.edits) for node in self.site.nodes]
        jobs += [partial(worker.try_keys, self.hire("owner")), partial(keys.outsider, writers[0], "outsider")]
        jobs += self.errands()
        thread = threading.Thread(target=worker.in_threads, args=(self.log, "load", jobs), daemon=True)
        thread.start()
        return thread

    def start_bench(self) -> subprocess.Popen[bytes]:
        """More load, from the product's own generator, which is not recorded."""
        o, url = self.options, ",".join(node["url"] for node in self.site.nodes)
        bench = ["bench", "--rate", str(o.bench), "--files", "2000", "--no-digests", "--url", url]
        self.site.cli(*bench, "--setup-only")
        with (self.site.root / "bench.log").open("w") as out:
            process = subprocess.Popen([o.ogv, *bench, "--seconds", "3600"], stdout=out, stderr=out)
        self.undo.callback(process.kill)
        return process

    def schedule(self) -> Iterator[str]:
        """Every kind of fault once, in an order that the seed picks, and then again while there is time."""
        until, kinds = now() + self.options.seconds, self.options.faults
        if self.options.placement == "regional":  # An upgrade stops such a cluster.
            kinds = [kind for kind in kinds if kind != "upgrade"]
        for turn in itertools.count() if kinds else []:
            for fault in self.dice.sample(kinds, len(kinds)):
                if now() > until + (0 if turn or self.options.seconds < 100 else OVERTIME):
                    return
                yield fault

    def harm(self) -> None:
        time.sleep(3)
        start, usage = now(), self.cluster.usage()
        time.sleep(6)
        before = load.usual(self.edits, self.log.note("calm", start=start, cores=self.cluster.cores(usage)))
        self.say(f"with no fault: {load.pace(self.edits, start, now())}")
        status = self.cluster.ready()
        time.sleep(0 if self.options.faults else self.options.seconds)
        for name in self.schedule():
            fault = self.cluster.harm(name, status)
            status = self.cluster.ready()
            back, usage = False, self.cluster.usage()
            while not back and now() < fault["t"] + load.RECOVERY:
                time.sleep(0.25)
                end = now()
                back = end > fault["t"] + load.WINDOW and load.is_back(self.edits[-20_000:], end, before)
                if end > fault["t"] + load.CROWDED and load.is_starved(self.cluster.cores(usage)):
                    break
            self.log.note("waited", back=back, until=now(), cores=self.cluster.cores(usage))
            whom = fault.get("region") or " ".join(fault["hit"])
            self.say(f"{name} of {whom}: {'back' if back else 'NOT back'} after {now() - fault['t']:.1f} s")
            if not status:
                return

    def perform(self) -> None:
        troupes, meeting = range(self.options.troupes), SPAWN.Barrier(PROCESSES + 1)
        token = self.admin.latest()
        shares = [[0], *(list(troupes[n :: PROCESSES - 1]) for n in range(1, PROCESSES))]
        workers = [self.spawn(worker.perform, share, token, meeting) for share in shares]
        bench = self.start_bench() if self.options.bench else None
        self.undo.callback(self.site.stop.set)
        self.undo.callback(meeting.abort)
        meeting.wait(PATIENCE)
        writers = self.start_load()
        self.harm()
        self.site.stop.set()
        if bench:
            bench.kill()
        writers.join()
        meeting.wait(4 * PATIENCE)
        for process in workers:
            process.join(4 * PATIENCE)
        self.say("the clients have stopped")
        if "overload" in self.options.faults:
            self.calmed = self.cluster.calm_down()
            self.say(
                f"after {self.calmed['after']} s, the busiest node uses {max(self.calmed['cores'].values())} cores"
            )

    def drain(self) -> str:
        """Decides what is left in some of the scenes, and gives a cut that has everything."""
        judge = self.hire("judge")
        for _ in range(40):  # Nodes void what killed clients have left.
            token = judge.retry(judge.repo.latest)
            conflicts = judge.retry(partial(judge.repo.at(token).conflicts, "s"))
            if all(conflict.kind != "pending_change" for conflict in conflicts):
                break
            time.sleep(0.5)
        self.log.note("settled", token=token, calmed=self.calmed)
        open_in = {"/".join(conflict.path.split("/")[:2]) for conflict in conflicts}
        homes = sorted(home for home in open_in if not home.startswith("s/hot"))
        worker.drain_all(self.site, token, self.dice.sample(homes, min(72, len(homes))))
        return judge.retry(judge.repo.latest)

    def audit(self, token: str, bundle: Path) -> None:
        """The four digests from every node, from `verify`, and from a replay with no cluster."""
        url = self.site.nodes[0]["url"]
        calls = {node["name"]: ["digest", "--at", token, "--url", node["url"]] for node in self.site.nodes}
        calls |= {
            "verify": ["verify", "--every-region", "--at", token, "--url", url],
            "replay": ["replay", bundle],
        }
        for source, call in calls.items():
            try:
                sums = self.site.cli(*call)
                self.log.note("digests", source=source, sums={k: v for k, v in sums.items() if k != "token"})
            except Failed as error:
                self.log.note("digests", source=source, sums={"error": error.text})
        files = {file.path: file.text for file in self.admin.at(token).checkout("load")}
        self.log.note("end", token=token, load=files)

    def plan_looks(self, bundle: Event, token: str) -> list[list[Event]]:
        """For each scene: a chain of cuts that adds its operations one by one, and some cuts that clients saw."""
        events = record.load(self.site.root / "record.jsonl")
        graph, cluster = Graph(bundle, events), decode_token(token)[0]
        jobs = []
        for scene, ops in graph.by_scene({e["id"]: e["scene"] for e in events if e["k"] == "intent"}).items():
            # An attempt stands for the change that is saved with it. A renewal or a refusal changes no file.
            tried = {(graph.ops[op].get("change"), graph.first_seen(op)) for op in ops}
            ops = [op for op in ops if (op, graph.first_seen(op)) not in tried]
            ops = [
                op
                for op in ops
                if graph.ops[op].get("step", graph.ops[op]["kind"]) not in ("renew", "refuse")
            ]
            chain, positions = list[str](), list[Position]()
            for op, following in itertools.pairwise([*ops, ops[-1]]):
                if not graph.has(graph.union(positions), op):
                    positions.append(graph.first_seen(op)[1])
                    if "step" not in graph.ops[following] or graph.ops[following]["about"] != [op]:
                        chain.append(encode_token(cluster, positions))
            chain = chain[:: len(chain) // STEPS + 1] if len(chain) > STEPS else chain[:-1]
            if len(chain) > 1 or self.dice.random() < 0.1:  # Most that were only set up are left out.
                jobs.append([{"scene": scene, "at": at, "step": n} for n, at in enumerate([*chain, token])])
        seen = defaultdict(list)
        for event in events:
            if event["k"] in ("read", "glance", "synced"):
                seen[event["k"], event.get("via")].append((event["scene"], event.get("at") or event["token"]))
        again = {pair for pairs in seen.values() for pair in self.dice.sample(pairs, min(120, len(pairs)))}
        jobs += [[{"scene": scene, "at": at}] for scene, at in sorted(again)]
        return self.dice.sample(jobs, len(jobs))

    def read_back(self, token: str) -> None:
        path = self.site.root / "final.bundle"
        self.site.cli("bundle", "export", path, "--at", token, "--url", self.site.nodes[0]["url"])
        audits = [partial(self.audit, token, path), partial(self.mirror.compare, token), self.backups.replay]
        audits.append(partial(pushes.read_back, self.hire("judge"), token))
        auditor = threading.Thread(target=worker.in_threads, args=(self.log, "audit", audits))
        auditor.start()
        bundle = read_bundle(path.read_bytes())
        jobs = self.plan_looks(bundle, token)
        self.say(f"reading back {sum(map(len, jobs))} cuts")
        until = now() + max(self.options.reading, self.began + 2 * self.options.seconds - now())
        readers = [
            self.spawn(worker.read_back, n, token, jobs[n::PROCESSES], until) for n in range(PROCESSES)
        ]
        for process in readers:
            process.join(10 * PATIENCE)
        auditor.join()
        self.log.note(
            "bundle", **bundle, steps={job[0]["scene"]: len(job) for job in jobs if "step" in job[0]}
        )

    def record(self) -> None:
        with self.undo, worker.guarded(self.log, "the run"):
            self.set_up()
            self.perform()
            self.cluster.restart([])
            self.read_back(self.drain())
            self.cluster.ready()
            self.say("recorded")
