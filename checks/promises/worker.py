"""The processes that play scenes while the faults go on, and those that read them back afterwards."""

import itertools
import os
import random
import shutil
import signal
import sys
import threading
import time
import traceback
import warnings
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from multiprocessing.synchronize import Barrier

import ogv

from . import keys
from .clients import Actor, Change, Part, Python, WorkingCopy
from .cluster import PATIENCE, REGIONS, Failed, Site
from .looks import look
from .plays import PLAYS
from .record import Event, Log, now
from .scene import Scene
from .watchers import Watcher

STOCK = 4  # Scenes are set up ahead, so that there are some to play on both sides of a partition.
HOT_AGENTS = 15
# These troupes play nothing else.
SPECIALITIES = {0: "hot", 3: "stalled", 4: "wide", 5: "sides", 6: "sides", 7: "conditional", 8: "tested"}


@contextmanager
def guarded(log: Log, what: str) -> Iterator[None]:
    """Turns what goes wrong into an event: `failed` is the product's doing, and `bug` the recorder's."""
    try:
        yield
    except (ogv.Error, Failed) as error:
        log.note("retry" if error.retryable else "failed", what=what, code=error.code, text=str(error))
    except Exception:  # noqa: BLE001 - It is recorded, and fails the run.
        log.note("bug", what=what, text=traceback.format_exc())


def cast_of(troupe: int) -> list[str]:
    return [f"a{troupe}-{n}" for n in range(HOT_AGENTS if SPECIALITIES.get(troupe) == "hot" else 3)]


def hire(site: Site, log: Log, name: str, place: int, token: str) -> Actor:
    return Actor(site, log, name, REGIONS[place % 3], token, random.Random(f"{site.seed} {name}"))


class Troupe:
    """A few actors who play one scene after another."""

    def __init__(self, site: Site, log: Log, number: int, token: str) -> None:
        self.site, self.log, self.speciality = site, log, SPECIALITIES.get(number)
        self.dice, self.numbers = random.Random(f"{site.seed} {number}"), itertools.count(number * 1000)
        self.actors = [hire(site, log, name, number + n, token) for n, name in enumerate(cast_of(number))]
        self.watchers = [
            Watcher(a, self.dice.choice(["python", "python", "http", "cli"])) for a in self.actors
        ]
        if number in (1, 2):
            self.watchers.append(Watcher(self.actors[0], "python" if number == 1 else "http", mine=False))

    def prepare(self, kind: str = "") -> Scene:
        weights = [play.weight for play in PLAYS.values()]
        kind = kind or self.speciality or self.dice.choices(list(PLAYS), weights)[0]
        scene = Scene(kind, next(self.numbers), self.actors, random.Random(self.dice.random()))
        scene.begin(PLAYS[kind].files, PLAYS[kind].lines, PLAYS[kind].suffix)
        return scene

    def play(self) -> None:
        stock: deque[Scene] = deque()
        while not self.site.stop.is_set():
            with guarded(self.log, "scene"):
                while len(stock) < STOCK and not self.site.parted.is_set():
                    scene = self.prepare()
                    if not self.site.parted.is_set():
                        stock.append(scene)
                if not stock:
                    time.sleep(0.2)
                    continue
                scene = stock.popleft()
                scene.meet()
                PLAYS[scene.kind].run(scene)
                scene.glance()
                for client in scene.clients:
                    if isinstance(client, WorkingCopy):
                        shutil.rmtree(client.dir, ignore_errors=True)

    def last_word(self) -> None:
        """Each actor gets one more edit held. A watcher that has heard of that has heard all that it will."""
        first = self.actors[0]
        scene = first.retry(lambda: self.prepare("stale"))
        first.learn(first.retry(first.repo.latest))
        scene.meet()
        scene.clients = [Python(actor, scene.home) for actor in [first, *self.actors]]
        path, wanted = f"{scene.home}/f0", {}
        for client, files in [(client, client.read()) for client in scene.clients]:
            ack = scene.land(client, Change([Part(path, files[path], scene.lines())])) or {"op": ""}
            wanted[client.actor.name, client is not scene.clients[0]] = ack["op"]
            scene.meet()
        until = now() + PATIENCE / 2
        for watcher in self.watchers:
            op = wanted[watcher.actor.name, watcher.mine]
            while op not in watcher.heard and now() < until:
                time.sleep(0.05)
            who = {"who": watcher.actor.name, "via": watcher.via, "mine": watcher.mine}
            self.log.note("watched", **who, caught_up=op in watcher.heard, until=watcher.token)

    def close(self) -> None:
        for watcher in self.watchers:
            watcher.close()
        for actor in self.actors:
            actor.close()


def in_threads(log: Log, what: str, jobs: list[Callable[[], object]]) -> None:
    def run(job: Callable[[], object]) -> None:
        with guarded(log, what):
            job()

    threads = [threading.Thread(target=run, args=[job], daemon=True) for job in jobs]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def perform(site: Site, numbers: list[int], token: str, meeting: Barrier) -> None:
    """One process of troupes. All processes meet before the first scene, and after the last."""
    warnings.simplefilter("ignore", ogv.IncompleteWarning)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    log = site.log()
    troupes = [Troupe(site, log, number, token) for number in numbers]
    try:
        for watcher in (watcher for troupe in troupes for watcher in troupe.watchers):
            watcher.start()
        meeting.wait()
        in_threads(log, "troupe", [troupe.play for troupe in troupes])
        meeting.wait()
        in_threads(log, "last word", [troupe.last_word for troupe in troupes])
    except threading.BrokenBarrierError:
        pass
    finally:
        for troupe in troupes:
            troupe.close()
        os._exit(0)  # If the run was given up, threads may still be retrying.


def try_keys(owner: Actor) -> None:
    for number in itertools.count():
        if owner.site.stop.is_set():
            return
        with guarded(owner.log, "keys"):
            try:
                keys.trespass(owner, number)
            except (ogv.Error, Failed) as error:
                if "has expired" not in str(error):  # A fault may outlast a brief key before its first use.
                    raise


def repeat(actor: Actor, what: str, errand: Callable[[], object]) -> None:
    while not actor.site.stop.is_set():
        with guarded(actor.log, what):
            errand()
            continue
        time.sleep(1)


def drain(actor: Actor, home: str, number: int) -> None:
    """Decides every conflict that is left in a scene, in any way that it takes."""
    scene = Scene("drain", number, [actor], actor.dice)
    scene.home = home
    client = Python(actor, home)
    for _ in range(12):
        conflicts, token = scene.listed(actor)
        if not conflicts:
            break
        for how in ("", "keep", "drop"):
            ack = scene.decide(client, scene.choose(client, actor.dice.choice(conflicts), token, how))
            if ack and ack["saved"]:
                break


def read_back(site: Site, place: int, token: str, jobs: list[list[Event]], until: float) -> None:
    """One process that takes looks at past cuts. On a slow machine it leaves out some scenes, to end in time."""
    log = site.log()
    actor = hire(site, log, "judge", place, token)

    def run(job: list[Event]) -> None:
        with guarded(log, "look"):
            for cut in job if now() < until else []:
                log.note("look", **look(actor, cut["scene"], cut["at"]), step=cut.get("step"))

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(run, jobs))


def drain_all(site: Site, token: str, homes: list[str]) -> None:
    log = site.log()
    actors = [hire(site, log, "judge", n, token) for n in range(min(24, len(homes)))]

    def run(n: int) -> None:
        for index in range(n, len(homes), len(actors)):
            drain(actors[n], homes[index], 900_000 + index)

    in_threads(log, "drain", [partial(run, n) for n in range(len(actors))])
