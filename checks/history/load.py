"""Sets up a run's keys and files, and keeps its clients working."""

import math
import secrets
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path

from .access import Api, GaveUp, Shell, Target
from .agent import Agent, NoAnswer, creation
from .author import Author
from .outsider import Outsider
from .person import Person
from .probe import Probe
from .project import ERA_S, NARROW, WIDE, Project
from .workshop import Workshop

THINKING_S = 0.04
Client = Agent | Author | Person | Outsider


class Load:
    """Needs a cluster that takes writes while it is being made."""

    def __init__(self, target: Target, seed: int, seconds: float, agents: int, people: int, patience: float):
        self.target, self.seed, self.patience = target, seed, patience
        self.workshop: Workshop | None = None
        self.authors: list[Author] = []
        root = f"history-{secrets.token_hex(4)}"
        names = [f"agent{number}" for number in range(agents)]
        ledgers = {
            name: [f"{root}/ledger/{name}/{part}" for part in range(WIDE if number % 3 == 0 else NARROW)]
            for number, name in enumerate(names[:6])
        }
        self.project = project = Project(root, math.ceil(seconds / ERA_S), ledgers)
        self._admin, persons = Shell(target, "admin", target.key), [f"person{n}" for n in range(people)]
        everyone = ["founder", "probe", "revoked", "skewed", *names, *persons]
        keys = {name: self._grant(name) for name in everyone}
        token = self._found(Api(target, "founder", keys["founder"]))
        self.probe = Probe(Api(target, "probe", keys["probe"]), project, f"{seed} probe")
        self.outsider = Outsider(self._admin, project, keys, f"{seed} outsider", patience)
        self.agents = [
            Agent(Api(target, name, keys[name]), project, token, home, f"{seed} {name}")
            for name, home in zip(names, target.urls * agents, strict=False)
        ]
        self.people = [
            Person(Shell(target, name, keys[name]), project, f"{seed} {name}", patience) for name in persons
        ]

    def open_workshop(self, authors: int, seconds: float) -> None:
        """Needs a repository at the highest level."""
        self.workshop = shop = Workshop(self.target, seconds)
        shells = (Shell(self.target, name := f"author{n}", self._grant(name)) for n in range(authors))
        self.authors = [
            Author(shell, shop, number, f"{self.seed} {shell.name}", self.patience)
            for number, shell in enumerate(shells)
        ]
        self.authors[0].found()

    def running(self) -> AbstractContextManager[None]:
        self.project.began = time.monotonic()
        return self._working([*self.agents, *self.people, self.outsider])

    @contextmanager
    def running_workshop(self, authors: int, seconds: float) -> Iterator[None]:
        if authors:
            self.open_workshop(authors, seconds)
        with self._working([*self.authors]):
            yield

    @contextmanager
    def _working(self, clients: list[Client]) -> Iterator[None]:
        stop = threading.Event()

        def work(client: Client) -> None:
            while not stop.wait(client.rng.random() * THINKING_S):
                client.step()

        with ThreadPoolExecutor(len(clients) or 1) as pool:
            working = pool.map(work, clients)
            try:
                yield
            finally:
                stop.set()
            list(working)

    def finish(self) -> None:
        """Sends again all that was not confirmed, until it is."""
        clients: list[Agent | Person] = [*self.agents, *self.people]
        with ThreadPoolExecutor(len(clients)) as pool:
            list(pool.map(lambda client: client.finish(self.patience), clients))

    def _grant(self, name: str) -> Path:
        key = self.target.scratch / f"{name}.json"
        self._admin.insist("key", "new", str(key), "--name", name, "--agent", patience=self.patience)
        return key

    def _found(self, api: Api) -> str:
        urls, project = self.target.urls, self.project
        token = api.insist(urls, "latest", {}, None, self.patience)["token"]
        founder, operations = Agent(api, project, token, urls[0], "founder"), []
        # Files that are created together would share a node. Their lines have one mark, as a ledger's must.
        for number, (path, size) in enumerate(project.first_paths().items()):
            for _ in range(20):
                with suppress(NoAnswer):
                    operations += founder.draft(
                        f"founder-{number}", *creation("founder-0", {path: size}, number)
                    )
                    project.ids[path] = f"{operations[-1]['id']}.0"
                    break
                time.sleep(0.5)
            else:
                raise GaveUp(f"no node drafts {path}")
        saved = api.insist(urls, "operations", {"after": token}, {"operations": operations}, self.patience)
        project.reads.append(("digest", {}, saved["token"]))
        api.close()
        return str(saved["token"])
