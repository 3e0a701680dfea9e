"""A client that must be served while a fault holds. The fault is not undone until it is, or gives up."""

import itertools
import random

from .access import Api, GaveUp
from .agent import creation, record_draft
from .project import Project

PATIENCE_S = 30
FILES = 100
"""Enough to meet nearly every node's share, when a region has 32."""


class Probe:
    def __init__(self, api: Api, project: Project, seed: str) -> None:
        self.api, self.project, self.rng = api, project, random.Random(seed)
        self._marks = (f"{api.name}-{number}" for number in itertools.count())

    def require(self, urls: list[str], reads: bool, writes: bool) -> None:
        """Uses one of these nodes alone, and no token from any other."""
        node, recorder = [self.rng.choice(urls)], self.api.target.recorder
        start, refusal = recorder.now(), None
        try:
            files = list(self.project.ids.values())
            for file in self.rng.sample(files, min(len(files), FILES)) if reads else ():
                self.api.insist(node, "file", {"file": file}, None, PATIENCE_S)
            if writes:
                # The second is drafted after the first, so the node's view has to go on too.
                self._create(node, self._create(node, None))
        except GaveUp as trouble:
            refusal = str(trouble)
        recorder.add("probe", start=start, node=node[0], reads=reads, writes=writes, refusal=refusal)
        self.api.close()

    def ask_for_latest(self, urls: list[str]) -> None:
        """Gives each node longer to answer than the other clients do."""
        for url in urls:
            self.api.call(url, "latest", {}, timeout=PATIENCE_S)
        self.api.close()

    def _create(self, node: list[str], token: str | None) -> str:
        mark, root = next(self._marks), self.project.root
        wish, effects = creation(mark, {f"{root}/scratch/{mark}": 1})
        wish |= {"message": mark, "labels": {"run": root}}
        drafted = self.api.insist(node, "drafts", {"after": token}, wish, PATIENCE_S)
        body = {"operations": record_draft(self.api, mark, drafted, effects)}
        return str(self.api.insist(node, "operations", {"after": token}, body, PATIENCE_S)["token"])
