"""Agents and working copies, which all change the same few places."""

import itertools
import json
import random
import re
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import asdict, dataclass
from pathlib import Path, PurePosixPath
from typing import Any

import ogv

from ..history.access import TRY_AGAIN, GaveUp, ogv_environment
from ..history.cluster import Cluster
from .account import Account, lines_of

LIST = "ENTRIES.list"
BUSY_LINES = 12
"""Edits stay this near the top of a file, so that they collide."""
LANDS = 4
"""The change that a land replaces may be decided, held again by an undo, and decided anew, each time just before it."""
WAYS = ("keep", "all", "drop", "words", "by hand", "tool", "undone")
TOOL = '{ cat "$OURS"; grep -vxFf "$OURS" "$THEIRS" | grep -vxFf "$BASE"; true; } >"$MERGED"'
MARKERS = re.compile(
    r"^<{7} yours\n(.*?)^\|{7} base\n(.*?)^={7}\n(.*?)^>{7} theirs\n", re.MULTILINE | re.DOTALL
)


class Refused(Exception):
    """A command failed for good."""


@dataclass
class Scene:
    cluster: Cluster
    account: Account
    names: list[str]
    """Those of the busy files. No other file has one, so each is found wherever its directory has gone."""


def command(cluster: Cluster, *args: str | Path, cwd: Path | None = None) -> Any:
    deadline = time.monotonic() + cluster.patience
    while time.monotonic() < deadline:
        done = subprocess.run(
            [cluster.ogv, "--json", *args],
            cwd=cwd or cluster.scratch,
            env=ogv_environment(cluster.scratch) | ({} if cwd else {"OGV_URL": ",".join(cluster.urls())}),
            capture_output=True,
            text=True,
            check=False,
        )
        cluster.recorder.add(
            "command", args=list(map(str, args)), cwd=str(cwd), out=done.stdout, error=done.stderr
        )
        if not done.returncode:
            return json.loads(done.stdout)
        if done.returncode != TRY_AGAIN:
            raise Refused(f"ogv {args[0]}: {done.stdout} {done.stderr}")
    raise GaveUp(f"ogv {args[0]} got no answer")


class Author:
    def __init__(self, scene: Scene, name: str, url: str, seed: int) -> None:
        self.scene, self.account, self.name = scene, scene.account, name
        self.rng, self.counts = random.Random(f"{seed} {name}"), Counter[str]()
        self.url, self.key = url, scene.cluster.scratch / f"{name}.key"
        self._numbers = itertools.count()
        command(scene.cluster, "key", "new", self.key, "--name", name, "--agent")

    def step(self) -> None:
        raise NotImplementedError

    def begin(self) -> str:
        self.account.written[message := f"{self.name}-{next(self._numbers)}"] = set()
        return message

    def new_line(self, message: str) -> str:
        self.account.written[message].add(line := f"# {message}.{next(self._numbers)};")
        return line + "\n"

    def new_name(self) -> str:
        """Authors pick the same one for a few seconds."""
        return f"new-{int(self.scene.cluster.recorder.now() / 3)}.txt"

    def edited(self, text: str, message: str, is_list: bool) -> tuple[str, set[str]]:
        """The new text, and the lines that it lacks."""
        lines = text.split("\n")
        at = self.rng.randrange(min(BUSY_LINES, len(lines) - 1))
        replaces = not is_list and self.account.imported[lines[at]] < 2 and self.rng.random() < 0.5
        gone = set(lines[at : at + replaces])
        lines[at : at + replaces] = [self.new_line(message)[:-1] for _ in range(self.rng.randint(1, 2))]
        return "\n".join(lines), gone

    def pick_names(self) -> list[str]:
        count = self.rng.choice((0, 1, 1, 1, 2))
        return self.rng.sample(self.scene.names, count) + [LIST] * (not count or self.rng.random() < 0.25)


class Agent(Author):
    def __init__(self, scene: Scene, name: str, url: str, seed: int) -> None:
        super().__init__(scene, name, url, seed)
        self.repo = ogv.connect(url, key=self.key)

    def step(self) -> None:
        try:
            self.rng.choices((self.edit, self.create, self.move, self.decide_some), (12, 2, 1, 8))[0]()
        except ogv.Error as error:
            self.scene.cluster.recorder.add("refusal", client=self.name, what=str(error))
            self.counts[f"refused: {error.code}"] += 1

    def edit(self) -> None:
        message, edits, gone = self.begin(), [], set[str]()
        for name in (names := self.pick_names()):
            file = self.repo.read(self._path(name))
            text, lacks = self.edited(file.text, message, name == LIST)
            edits.append(file.write(text))
            gone |= lacks
        time.sleep(self.rng.random() / 2)
        self._save("edit", message, gone, lambda: self.repo.land(*edits, message=message))
        self.counts["entry"] += LIST in names

    def create(self) -> None:
        message = self.begin()
        edit = ogv.create(f"{self._directory()}/{self.new_name()}", self.new_line(message))
        change = self.repo.sign(edit, message=message)
        time.sleep(self.rng.random())
        self._save("new file", message, set(), lambda: self.repo.send(change))

    def move(self) -> None:
        message, old = self.begin(), self._directory()
        edit = ogv.move_directory(old, f"{old.partition('+')[0]}+{message}")
        self._save("directory move", message, set(), lambda: self.repo.land(edit, message=message))

    def decide_some(self) -> None:
        conflicts = self.repo.conflicts()
        for listed in self.rng.sample(conflicts, min(2, len(conflicts))):
            self.decide(listed.id, self.rng.choice(WAYS))

    def decide(self, conflict_id: str, way: str) -> None:
        token, message = self.repo.token, self.begin()
        conflict = self.repo.at(token).conflict(conflict_id)
        held = [it for it in conflict.contenders if not it.in_tree]
        kept = self.rng.choice(conflict.contenders)
        gone = set[str]()
        shown = asdict(conflict) | {"text": None, "seen": None}
        self.scene.cluster.recorder.add("decision", message=message, way=way, kept=kept.op, conflict=shown)
        how: dict[str, Any] = {"keep_all": True}
        if way == "keep":
            how = {"keep": kept.edit}
            gone = self._given_up([it for it in conflict.contenders if it.edit != kept.edit], token)
            gone.update(lines_of(*(side.now for side in kept.sides if not kept.in_tree)))
            gone.difference_update(lines_of(*(side.text for side in kept.sides)))
        elif way == "drop":
            how, gone = {"drop": True}, self._given_up(held, token)
        elif way == "words":
            how = {"merge": True}
        elif way in ("by hand", "tool") and conflict.kind == "path_taken":
            way = "all"
        elif way == "by hand":
            sides = [side for it in held for side in it.sides if side.path == conflict.path]
            new = {line for it in sides for line in set(lines_of(it.text)) - set(lines_of(it.base))}
            added = "".join(f"{line}\n" for line in sorted(new - set(lines_of(conflict.text))))
            how = {"content": (conflict.text or "") + added + self.new_line(message)}
        elif way == "tool":
            args = "decide", conflict.id, "--at", token, "--tool", TOOL, "-m", message, "--key", self.key
            try:
                if command(self.scene.cluster, *args)["saved"]:
                    self.counts["decision: tool"] += 1
                    self.account.given_up.update(gone)
            except Refused:
                self.counts["refused: tool"] += 1
            return
        landed = self._save(
            f"decision: {way}", message, gone, lambda: self.repo.decide(conflict, message=message, **how)
        )
        if way == "undone" and landed.saved:
            self._save("undo", self.begin(), set(), lambda: self.repo.undo(landed.op))

    def _given_up(self, losers: list[ogv.Contender], token: str) -> set[str]:
        """To drop a held contender removes nothing. So a line of it that is in the tree, as a copy's may be, must stay."""
        held = [it for it in losers if not it.in_tree]
        paths = sorted({side.path for it in held for side in it.sides})
        files = self.repo.at(token).read_many(paths, missing_ok=True)
        standing = set(lines_of(*(file.text for file in files)))
        return self._own_lines(held) - standing | self._own_lines([it for it in losers if it.in_tree])

    def _own_lines(self, contenders: list[ogv.Contender]) -> set[str]:
        """A held change goes with its uncontested files too, and a decision that lost with the lines that it kept."""
        shown = (
            set(lines_of(side.text)) - set(lines_of(side.base)) for it in contenders for side in it.sides
        )
        return set[str]().union(*shown, *(self.account.written.get(it.message, ()) for it in contenders))

    def _path(self, name: str) -> str:
        paths = [path for path in self.repo.find(name) if PurePosixPath(path).name == name]
        if len(paths) != 1:
            raise GaveUp(f"{self.name} finds {name} at {paths}, at {self.repo.token}")
        return paths[0]

    def _directory(self) -> str:
        return self._path(self.rng.choice(self.scene.names)).rpartition("/")[0]

    def _save(self, kind: str, message: str, gone: set[str], send: Callable[[], ogv.Landed]) -> ogv.Landed:
        change, deadline = None, time.monotonic() + self.scene.cluster.patience
        while time.monotonic() < deadline:
            try:
                landed = self.repo.send(change) if change else send()
            except ogv.NotConfirmed as error:
                change = error.change
                continue
            self.scene.cluster.recorder.add("act", what=kind, message=message, gone=[*gone], **asdict(landed))
            if landed.saved:
                self.account.saved.update(self.account.written[message])
                self.account.given_up.update(gone)
                self.counts.update({kind: 1, "held": int(bool(landed.held))})
            return landed
        raise GaveUp(f"{message} was never confirmed")


class Person(Author):
    def __init__(self, scene: Scene, name: str, url: str, seed: int) -> None:
        super().__init__(scene, name, url, seed)
        self.copy = scene.cluster.scratch / name
        command(scene.cluster, "clone", url, self.copy, "--key", self.key)

    def step(self) -> None:
        self._run("sync")
        message, gone, kind = self.begin(), set[str](), self.rng.random()
        for name in self.pick_names():
            path = self._path(name)
            text, lacks = self.edited(path.read_text(), message, name == LIST)
            path.write_text(text)
            gone |= lacks
            self.counts["entry"] += name == LIST
        directory = self._path(self.rng.choice(self.scene.names)).parent.relative_to(self.copy)
        if kind < 0.15:
            (self.copy / directory / f"{message}.txt").write_text(self.new_line(message))
        elif kind < 0.2:
            self._run("mv", directory, f"{str(directory).partition('+')[0]}+{message}")
            self.counts["directory move"] += 1
        if self._land(message, gone) and kind >= 0.2 and self.rng.random() < 0.5:
            self._merge()
            self._land(message, gone)
            self.counts["sync --merge"] += 1

    def _land(self, message: str, gone: set[str]) -> bool:
        """Whether it is held."""
        for left in reversed(range(LANDS)):
            try:
                landed = self._run("land", "-m", message)
                break
            except Refused as refusal:
                if not left or "somebody has decided" not in str(refusal):
                    raise
                self.counts["refused: land"] += 1
                self._merge()
        self.account.saved.update(self.account.written[message])
        self.account.given_up.update(gone)
        self.counts.update({"land": int(bool(landed["op"])), "held": int(bool(landed["held"]))})
        return bool(landed["held"])

    def _merge(self) -> None:
        def both(clash: re.Match[str]) -> str:
            yours, base, theirs = (Counter(lines_of(text)) for text in clash.groups())
            lines = (base & theirs & yours) + ((theirs - base) | (yours - base))
            return "".join(f"{line}\n" for line in lines.elements())

        self._run("sync", "--merge")
        for path in map(self._path, [*self.scene.names, LIST]):
            path.write_text(MARKERS.sub(both, path.read_text()))

    def _path(self, name: str) -> Path:
        paths = [path for path in self.copy.rglob(name) if ".ogv" not in path.parts]
        if len(paths) != 1:
            raise GaveUp(f"{self.name} has {name} at {paths}")
        return paths[0]

    def _run(self, *args: str | Path) -> Any:
        return command(self.scene.cluster, *args, cwd=self.copy)
