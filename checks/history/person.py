"""A client of the command line, with a working copy. Some of its commands are killed part-way."""

import itertools
import random

from .access import COMMAND_LIMIT_S, Shell
from .project import Project, effect, splice
from .record import Json

KINDS = ("shared", "hot", "undecided", "journal")


class Person:
    def __init__(self, shell: Shell, project: Project, seed: str, patience: float) -> None:
        self.shell, self.project, self.rng = shell, project, random.Random(seed)
        self._copy = shell.target.scratch / shell.name
        self._marks = (f"{shell.name}-{number}" for number in itertools.count())
        self._unlanded: list[str] = []
        self.kill_chance, self._last_took = 0.25, 0.0
        parts = [f"{project.root}/{kind}" for kind in KINDS]
        shell.insist(
            "clone", ",".join(shell.target.urls), str(self._copy), "--only", *parts, patience=patience
        )

    def step(self) -> None:
        if self._unlanded:
            self._land()
        else:
            steps = self.edit, self.blame, self.tag, lambda: self.tag(newest=True)
            self.rng.choices(steps, (6, 3, 1, 1))[0]()

    def finish(self, patience: float) -> None:
        if self._unlanded:
            self.shell.insist(*self._unlanded, patience=patience, cwd=self._copy)

    def edit(self) -> None:
        synced = self._run("sync")
        if synced["status"]:
            return
        recorder, token = self.shell.target.recorder, synced["answer"]["token"]
        mark, effects = next(self._marks), {}
        for part, kind in enumerate(self.rng.sample(KINDS, self.rng.choice((1, 2)))):
            path = self.project.pick(self.rng, kind)
            file, text = self.project.ids[path], (self._copy / path).read_text()
            recorder.add("checkout", client=self.shell.name, file=file, token=token, text=text)
            old = text.splitlines(keepends=True)
            effects[file] = effect(token, old, *splice(self.rng, old, mark, part, append=kind == "journal"))
            (self._copy / path).write_text(effects[file]["text"])
        # The operation's id is learned later, from its message.
        recorder.add("change", client=self.shell.name, mark=mark, op=None, parts=[], files=effects)
        self._unlanded = ["land", "-m", mark, "--label", f"run={self.project.root}"]
        self._land()

    def blame(self) -> None:
        self._run("blame", self.project.pick(self.rng, self.rng.choice(KINDS)))

    def tag(self, newest: bool = False) -> None:
        name, token = f"{self.project.root}-{next(self._marks)}", self.rng.choice(self.project.reads)[2]
        if self._run("tag", name, *(() if newest else ("--at", token)))["status"] == 0:
            self._run("digest", "--at", name)

    def _land(self) -> None:
        if self._run(*self._unlanded)["status"] == 0:
            self._unlanded = []

    def _run(self, *args: str) -> Json:
        urls = self.shell.target.urls
        doomed = args[0] in ("land", "sync") and self.rng.random() < self.kill_chance
        limit = self.rng.random() * self._last_took if doomed else COMMAND_LIMIT_S
        # In a copy, a tag with no `--at`, or at the copy's own token, is about that copy's files.
        cwd = self._copy.parent if args[0] == "tag" else self._copy
        event = self.shell.run(*args, urls=self.rng.sample(urls, len(urls)), cwd=cwd, kill_after=limit)
        if not event["status"]:
            self._last_took = event["end"] - event["start"]
        return event
