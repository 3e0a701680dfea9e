"""A client of the Python package. It edits, moves, decides and undoes, and records what it meant and was shown."""

import contextlib
import itertools
import random
import time
import warnings
from collections.abc import Callable
from functools import partial
from typing import Any

import ogv

from .access import GaveUp, Shell
from .record import Json
from .workshop import COUNTER, FILES, RULES, Workshop, connect, lines_in, shown, text_for

TIMEOUT_S = 3
EXPECTED = ("invalid", "not_found", "ambiguous")
"""The refusals that a client meets in a tree that others change, such as a path that is now in use."""


class Author:
    def __init__(self, shell: Shell, shop: Workshop, number: int, seed: str, patience: float) -> None:
        warnings.simplefilter("ignore", ogv.IncompleteWarning)
        self.shell, self.name, self.shop, self.patience = shell, shell.name, shop, patience
        self.repo = connect(shop.target, shell.key, number, TIMEOUT_S)
        self.rng, self.recorder, self.era = random.Random(seed), shop.target.recorder, shop.eras[0]
        self._marks = (f"{self.name}-{number}" for number in itertools.count())

    def step(self) -> None:
        steps: list[tuple[int, Callable[[], object]]] = [
            (6, lambda: self.edit(1)),
            (5, lambda: self.edit(3)),
            (4, self.append),
            (1, self.increment),
            (1, self.create),
            (1, self.move),
            (6, self.decide),
            (2, lambda: self.decide(self.shop.decided)),
            (2, self.undo),
            (1, self.undo_and_redo),
            (1, self.resolve),
            (4, lambda: self.shop.record_scene(self.repo, self.name, self.era)),
        ]
        weights, actions = zip(*steps, strict=True)
        self.era = self.shop.era()
        try:
            self.rng.choices(actions, weights)[0]()
        except ogv.Error as error:
            if not error.retryable:
                self.recorder.add("refusal", client=self.name, code=error.code, message=str(error))
                if error.code not in EXPECTED:
                    self.recorder.add("trouble", what=f"{self.name} got {error.code}: {error}")

    def found(self) -> None:
        """Makes every era's files."""
        with contextlib.suppress(ogv.Error):
            self.repo.land(ogv.create(".ogvrules", RULES), message="Keep every entry")
        for era in self.shop.eras:
            self.era = era
            # Files that are created together would share a node.
            for part, name in enumerate(FILES):
                mark, path = next(self._marks), f"{era}/{name}"
                lines = self._new(mark, part, 6)
                edits = [ogv.create(path, text_for(path, lines, True))]
                edits += [ogv.create(f"{era}/{COUNTER}", "0\n")] if part == 0 else []
                self._land(mark, edits, kind="found", adds=[lines])
        self.shop.landed.clear()
        self.shop.began = time.monotonic()

    # Changing

    def edit(self, most: int) -> None:
        """Replaces or inserts lines in a few files, perhaps after long thought."""
        rng, mark = self.rng, next(self._marks)
        paths = self._paths()
        edits, adds, removes = [], [], []
        for part, file in enumerate(self.repo.read_many(rng.sample(paths, min(most, len(paths))))):
            old = lines_in(file.text)
            start = rng.randrange(len(old) + (not file.path.endswith(".bare") or not old))
            end = min(len(old), start + rng.choice((1, 2) if len(old) > 10 else (0, 0, 1)))
            adds.append(self._new(mark, part, rng.choice((1, 2))))
            edits.append(file.splice(start, end, text_for(file.path, adds[-1], end == len(old))))
            removes += old[start:end]
        if rng.random() < 0.05:
            time.sleep(rng.uniform(1, 4))
        self._land(mark, edits, rng.random() < 0.1, kind="edit", adds=adds, removes=removes)

    def append(self) -> None:
        mark, file = next(self._marks), self.repo.read(f"{self.era}/{self.rng.choice(FILES[3:])}")
        new = self._new(mark, 0, 1)
        self._land(mark, [file.append(text_for(file.path, new, True))], kind="append", adds=[new])

    def increment(self) -> None:
        file = self.repo.read(f"{self.era}/{COUNTER}")
        time.sleep(self.rng.random() / 10)
        self._land(next(self._marks), [file.write(f"{int(file.text) + 1}\n")], kind="increment")

    def create(self) -> None:
        """Authors choose among a few paths, and take their time, so that they clash."""
        mark = next(self._marks)
        new = self._new(mark, 0, 2)
        edit = ogv.create(
            f"{self.era}/{self.rng.choice(('dir', 'other'))}/new{self.rng.randrange(3)}.txt",
            text_for("", new, True),
        )
        self._land(mark, [edit], kind="create", adds=[new])

    def move(self) -> None:
        """Moves a directory or a file, or deletes a file."""
        mark, file = next(self._marks), self.repo.read(self.rng.choice(self._paths() or [self.era]))
        source, target = (f"{self.era}/{name}" for name in self.rng.sample(("dir", "other"), 2))
        edit, removes = self.rng.choice(
            [
                (ogv.move_directory(source, target), []),
                (file.move(f"{target}/{file.path.rpartition('/')[2]}"), []),
                (file.delete(), lines_in(file.text)),
            ]
        )
        self._land(mark, [edit], kind="move", removes=removes)

    def decide(self, conflict: ogv.Conflict | None = None, how: str = "") -> None:
        """Decides any open conflict by any means, or one that another author is deciding."""
        rng, mark = self.rng, next(self._marks)
        if not conflict:
            listed = [it for it in self.repo.conflicts(self.era) if not it.path.endswith(COUNTER)]
            if not listed:
                return
            conflict = rng.choice(listed)
        seen, self.shop.decided = shown(conflict), conflict
        self.era = "/".join(conflict.path.split("/")[:2])
        place = rng.randrange(len(conflict.contenders))
        choice: dict[str, Any]
        adds: list[str] = []
        match how := how or rng.choice(("keep", "keep", "keep", "all", "all", "drop", "words", "content")):
            case "keep":
                choice = {"keep": conflict.contenders[place].op}
            case "content":
                # The tree's lines, then the held ones that are new, then one of the decider's own.
                # A line that it copied from another file of the change would be its own.
                here = shown(conflict, only=conflict.path)["contenders"]
                # What a side in the tree has lost since is not held, and to paste it would write it anew.
                waiting = [each for each in here if not each["in_tree"]]
                held = (it for each in waiting for it in each["lines"] if it not in each["around"])
                adds, merged = self._new(mark, 0, 1), dict.fromkeys([*seen["text"], *held])
                choice = {"content": text_for(conflict.path, [*merged, *adds], True)}
            case _:
                choice = {{"all": "keep_all", "words": "merge", "drop": "drop"}[how]: True}
        fields = {"kind": "decide", "how": how, "kept": place, "shown": seen, "adds": [adds]}
        self._act(mark, lambda: self.repo.decide(conflict, message=mark, **choice), fields)

    def undo(self, target: tuple[str, ogv.Landed, str] | None = None) -> None:
        """Takes back anyone's recent change, which may be a decision or an undo."""
        if not self.shop.landed:
            return
        mark, (undone, landed, self.era) = (
            next(self._marks),
            target or self.rng.choice(self.shop.landed[-10:]),
        )
        self.repo.observe(landed.token)
        self._act(mark, lambda: self.repo.undo(landed.op, message=mark), {"kind": "undo", "undoes": undone})

    def undo_and_redo(self) -> None:
        """In a file that nobody else touches: a change is undone, and then that undo."""
        path, mark = (
            f"{self.shop.root}/solo/{(first := next(self._marks))}{self.rng.choice(FILES[3:5])[-5:]}",
            next(self._marks),
        )
        self.era, old, new = f"{self.shop.root}/solo", self._new(first, 0, 3), self._new(mark, 0, 2)
        self._land(first, [ogv.create(path, text_for(path, old, True))], kind="solo", adds=[old])
        states, file = [self._state(path)], self.repo.read(path)
        text = text_for(path, new, True)
        edit = self.rng.choice(
            (file.append(text), file.splice(1, 3, text), file.delete(), file.move(f"{path}.moved"))
        )
        landed = self._land(mark, [edit], kind="solo", adds=[new], removes=old)
        for _ in range(2):
            states.append(self._state(path))
            undo = next(self._marks)
            landed = self._act(undo, partial(self.repo.undo, landed.op, message=undo), {"kind": "solo"})
        self.recorder.add("undoing", client=self.name, states=[*states, self._state(path)])

    def resolve(self) -> None:
        self.shell.unrecorded("resolve", "--once", f"{self.era}/*.botted=all", kill_after=self.rng.random())

    # Sending

    def _land(self, mark: str, edits: list[ogv.Edit], each_file: bool = False, **fields: Any) -> ogv.Landed:
        fields["whole"] = not each_file
        return self._act(mark, lambda: self.repo.land(*edits, message=mark, each_file=each_file), fields)

    def _act(self, mark: str, call: Callable[[], ogv.Landed], fields: Json) -> ogv.Landed:
        """Makes the call, and sends its change again until that is confirmed."""
        start, outcome = self.recorder.now(), Json(saved=False)
        try:
            while True:
                try:
                    landed = call()
                    break
                except ogv.NotConfirmed as error:
                    if self.recorder.now() > start + self.patience:
                        outcome["saved"] = None
                        raise GaveUp(f"{mark} is still not confirmed: {error}") from error
                    call = partial(self.repo.send, error.change)
            outcome = {
                "saved": landed.saved,
                "op": landed.op,
                "applied": landed.read_back and not landed.held,
            }
            outcome["left"] = [each.reason for each in landed.left]
        finally:
            event = {"client": self.name, "mark": mark, "era": self.era, "adds": [], "removes": []}
            self.recorder.add("act", start=start, **event | fields | outcome)
        if landed.saved and fields["kind"] not in ("increment", "solo"):
            self.shop.landed.append((mark, landed, self.era))
        return landed

    def _new(self, mark: str, part: int, count: int) -> list[str]:
        return [f"{mark}.{part}.{number}" for number in range(count)]

    def _paths(self) -> list[str]:
        in_reach = self.repo if self.repo.complete else self.repo.at(self.repo.token)
        return [it.path for it in in_reach.ls(self.era) if it.path.endswith((".txt", ".crlf", ".bare"))]

    def _state(self, path: str) -> list[tuple[str, str]] | None:
        """Each line, with the operation that it is credited to."""
        if self.repo.read_many([path], missing_ok=True):
            return [(line.text, line.op) for line in self.repo.blame(path)]
        return None
