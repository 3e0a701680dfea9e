"""A client of the HTTP API, which roams between nodes and is careless in every way that is allowed."""

import itertools
import random
import time
from collections.abc import Callable
from typing import Any

from .access import Api
from .formats import files_of
from .model import is_withdrawal
from .project import CONTESTED, Project, claim, effect, lines_of, splice
from .record import Json


class NoAnswer(Exception):
    """Ends a step. Whether the refusal was proper is for the checks to say."""


def creation(mark: str, sizes: dict[str, int], first_part: int = 0) -> tuple[Json, Json]:
    """The wish for new files of these many lines, and its effects."""
    texts = {path: lines_of(mark, part, sizes[path]) for part, path in enumerate(sorted(sizes), first_part)}
    wish = {"create": [{"path": path, "text": "".join(lines)} for path, lines in texts.items()]}
    effects = {
        f"new.{index}": {"adds": [*lines, claim(path)], "removes": [], "text": "".join(lines)}
        for index, (path, lines) in enumerate(texts.items())
    }
    return wish, effects


def record_draft(api: Api, mark: str, drafted: Json, effects: Json) -> list[Json]:
    """Notes what a draft means, and signs it."""
    api.target.recorder.add(
        "change",
        client=api.name,
        mark=mark,
        op=drafted["op"],
        parts=[envelope["id"] for envelope in drafted["operations"]],
        files={file.replace("new", drafted["op"]): result for file, result in effects.items()},
    )
    return [api.signed(envelope) for envelope in drafted["operations"]]


def replaced_by_keeping(conflict: Json, kept: Json) -> list[Json]:
    """The stretches that were shown as what would go. An overruled drop has none of its own, and reverts its rivals'."""
    if kept["in_tree"]:
        return []
    shown = conflict["contenders"] if kept.get("proposes") == "drop" else [kept]
    return [side for contender in shown for side in contender["sides"]]


class Agent:
    def __init__(self, api: Api, project: Project, token: str, home: str, seed: str) -> None:
        self.api, self.project, self.token = api, project, token
        self.home = self.node = home
        self.rng = random.Random(seed)
        self.unconfirmed: list[list[Json]] = []
        self._confirmed: list[list[Json]] = []
        self._marks = (f"{api.name}-{number}" for number in itertools.count())

    def step(self) -> None:
        rng = self.rng
        if rng.random() < 0.15:
            self.node = rng.choice([self.home, rng.choice(self.api.target.urls)])
        steps: list[tuple[int, Callable[[], object]]] = [
            (8, lambda: self.edit("shared")),
            (4, lambda: self.edit("hot")),
            (2, lambda: self.edit("undecided")),
            (2, lambda: self.edit("journal")),
            (1, lambda: self.edit("moving")),
            (2, lambda: self.edit("shared", "hot", "undecided")),
            (2, self.move),
            (1, self.create),
            (2, self.change_scratch),
            (6, lambda: self.decide(rng.choice(("hot", "journal", "moving")))),
            (2, self.write_ledger),
            (2, lambda: self.read_ledger(rng.choice(list(self.project.ledgers)))),
            (4, self.glance),
            (4, lambda: self.survey(rng.choice(("digest", "digest", "latest", "list", "conflicts", "log")))),
            (1, self.trace),
            (5, self.repeat_a_read),
            (2, self.send_again),
            (20 if self.unconfirmed else 0, self.retry),
        ]
        weights, actions = zip(*steps, strict=True)
        try:
            rng.choices(actions, weights)[0]()
        except NoAnswer:
            time.sleep(0.05)

    def finish(self, patience: float) -> None:
        for operations in self.unconfirmed:
            self.api.insist(
                self.api.target.urls, "operations", {}, {"operations": operations}, patience, is_withdrawal
            )
        self.api.close()

    # Writing

    def edit(self, *kinds: str) -> None:
        mark, wishes, effects = next(self._marks), [], {}
        for part, kind in enumerate(kinds):
            file = self.read(self.project.ids[self.project.pick(self.rng, kind)])
            wish, effects[file["file"]] = self.splice(file, mark, part, append=kind == "journal")
            wishes.append(wish)
        self.land(self.draft(mark, {"change": wishes}, effects), list(effects))

    def move(self) -> None:
        file, mark = self.read(self.project.ids[self.project.pick(self.rng, "moving")]), next(self._marks)
        self._rename(file, mark, f"{self.project.root}/moved/{mark}")

    def create(self) -> None:
        mark = next(self._marks)
        files = {f"{self.project.root}/scratch/{mark}": 3}
        operations = self.draft_creation(mark, files)
        if self.land(operations, []):
            self.project.scratch.append((f"{operations[-1]['id']}.0", self.token))

    def change_scratch(self) -> None:
        """Edits or deletes a new file, at its creator's token, so that the two often meet."""
        if not self.project.scratch:
            return
        identity, token = self.rng.choice(self.project.scratch[-4:])
        file, mark = self.ask("file", {"file": identity, "after": token}), next(self._marks)
        if not file["place"]:
            return
        if self.rng.random() < 0.3:
            self._rename(file, mark, None)
        else:
            wish, result = self.splice(file, mark, 0, append=False)
            self.land(self.draft(mark, {"change": [wish]}, {identity: result}), [identity])

    def decide(self, kind: str) -> None:
        file = self.read(self.project.ids[self.project.pick(self.rng, kind)])
        if not file["open_conflicts"]:
            return
        place = {"file": file["file"], "at": file["token"]}
        conflicts = [it for it in self.ask("sides", place)["items"] if it["kind"] != "pending_change"]
        if not conflicts:
            return
        conflict = self.rng.choice(conflicts)
        if conflict["kind"] == "held_change":
            self.decide_change(conflict["id"], file)
            return
        kept: list[Json]
        if kind == "journal":
            choice, kept = {"all": True}, []
        else:
            contender = self.rng.choice(conflict["contenders"])
            choice, kept = {"keep": contender["edit"]}, replaced_by_keeping(conflict, contender)
        old = file["text"].splitlines(keepends=True)
        replaced = [line for side in kept for line in old[side["start"] : side["end"]]]
        if conflict["kind"] == "name":
            replaced.append(claim(file["place"]["path"]))
        wish = {"change": [{**place, "decide": {"conflict": conflict["id"], **choice}}]}
        result = {"base": file["token"], "adds": [], "removes": replaced, "decides": next(iter(choice))}
        self._decide(conflict["kind"], wish, {file["file"]: result})

    def decide_change(self, identity: str, file: Json) -> None:
        """Keeps or drops a held change that was met in one of its files, and may have others."""
        at = file["token"]
        conflict = self.ask("conflict", {"id": identity, "at": at})
        held = [it for it in conflict["contenders"] if not it["in_tree"]]
        kept = self.rng.choice([None, *held])
        choice = {"keep": kept["edit"]} if kept else {"drop": True}
        ids = self.project.ids | ({file["place"]["path"]: file["file"]} if file["place"] else {})
        paths = {side["path"] for contender in conflict["contenders"] for side in contender["sides"]}
        effects: Json = {
            each: {"base": at, "adds": [], "removes": [], "decides": next(iter(choice))}
            for each in {file["file"], *(ids[path] for path in paths)}
        }
        # The edits that are built on a change are kept with it, whichever of them is named.
        for each in held if kept else ():
            for side in replaced_by_keeping(conflict, each):
                effects[ids[side["path"]]]["removes"] += side["now"].splitlines(keepends=True)
            if each["proposes"] == "name":
                effects[file["file"]]["removes"].append(claim(file["place"]["path"]))
        wish = {"change": [{"at": at, "decide": {"conflict": identity, **choice}}]}
        self._decide("held_change", wish, effects)

    def _decide(self, kind: str, wish: Json, shown: Json) -> None:
        """`shown` has what the decision means for each file of the conflict. It need not touch them all."""
        mark = next(self._marks)
        drafted = self._ask_for_draft(mark, wish)
        some = next(iter(shown.values()))
        self.api.target.recorder.add(
            "decision", client=self.api.name, kind=kind, files=list(shown), base=some["base"], draft=drafted
        )
        if touched := {file for envelope in drafted["operations"] for file in files_of(envelope["bytes"])}:
            effects = {file: shown.get(file, some | {"removes": []}) for file in sorted(touched)}
            self.land(record_draft(self.api, mark, drafted, effects), list(effects))

    def write_ledger(self, publish: bool | None = None) -> None:
        """Gives every file of this client's ledger the same mark. Some staged changes are never published."""
        if self.unconfirmed or self.api.name not in self.project.ledgers:
            return
        mark, wishes, effects = next(self._marks), [], {}
        for part, file in enumerate(self.read_ledger(self.api.name)):
            new = lines_of(mark, part, 1)
            wishes.append({"file": file["file"], "at": file["token"], "text": new[0]})
            effects[file["file"]] = effect(file["token"], [file["text"]], 0, 1, new)
        operations = self.draft(mark, {"change": wishes}, effects)
        if not (self.rng.random() < 0.8 if publish is None else publish):
            operations.pop()
        if operations:
            self.land(operations, [])

    def draft_creation(self, mark: str, sizes: dict[str, int]) -> list[Json]:
        return self.draft(mark, *creation(mark, sizes))

    def draft(self, mark: str, wish: Json, effects: Json) -> list[Json]:
        return record_draft(self.api, mark, self._ask_for_draft(mark, wish), effects)

    def _ask_for_draft(self, mark: str, wish: Json) -> Any:
        wish = {"message": mark, "labels": {"run": self.project.root}, **wish}
        return self.ask("drafts", {"after": self.token}, wish)

    def land(self, operations: list[Json], read_back: list[str]) -> bool:
        rng, urls = self.rng, self.api.target.urls
        if rng.random() < 0.2:
            operations = [{**envelope, "receipts": None} for envelope in operations]
        if rng.random() < 0.1:
            # Hangs up before the answer, so that the next try races this one.
            self.api.call(rng.choice(urls), "operations", {}, {"operations": operations}, timeout=0.001)
        if len(operations) > 1 and rng.random() < 0.5:
            for envelope in rng.sample(operations, len(operations)):
                self.api.call(rng.choice(urls), "operations", {}, {"operations": [envelope]}, timeout=0.3)
        if not self._send(operations):
            self.unconfirmed.append(operations)
            return False
        for file in read_back:
            self.read(file, fates=operations[-1]["id"])
        return True

    def retry(self) -> None:
        if self._send(self.unconfirmed[0]):
            self.unconfirmed.pop(0)

    def send_again(self) -> None:
        if self._confirmed:
            self._send(self.rng.choice(self._confirmed))

    def _send(self, operations: list[Json]) -> bool:
        """Whether their end is known. The token then has it, also if they are withdrawn."""
        try:
            self.token = self.ask("operations", {"after": self.token}, {"operations": operations})["token"]
        except NoAnswer as refusal:
            if is_final := is_withdrawal(answer := refusal.args[0]):
                self.token = answer["token"]
            return is_final
        self.project.tokens.append(self.token)
        self._confirmed.append(operations)
        return True

    def splice(self, file: Json, mark: str, part: int, append: bool) -> tuple[Json, Json]:
        old = file["text"].splitlines(keepends=True)
        start, end, new = splice(self.rng, old, mark, part, append)
        splices = [{"start": start, "end": end, "text": "".join(new)}]
        wish = {"file": file["file"], "at": file["token"], "splices": splices}
        return wish, effect(file["token"], old, start, end, new)

    def _rename(self, file: Json, mark: str, path: str | None) -> None:
        wish = {
            "file": file["file"],
            "at": file["token"],
            **({"move_to": path} if path else {"delete": True}),
        }
        result = {"base": file["token"], "adds": [claim(path)], "removes": [claim(file["place"]["path"])]}
        self.land(self.draft(mark, {"change": [wish]}, {file["file"]: result}), [file["file"]])

    # Reading

    def read(self, file: str, fates: str | None = None) -> Json:
        answer: Json = self.ask("file", {"file": file, "after": self.token, "fates": fates})
        self.token = answer["token"]
        return answer

    def read_ledger(self, owner: str) -> list[Json]:
        first, *rest = (self.project.ids[path] for path in self.project.ledgers[owner])
        files = [self.read(first)]
        return files + [self.ask("file", {"file": file, "at": self.token}) for file in rest]

    def glance(self) -> None:
        """Reads at any node, with no token or with one that another client has just been given."""
        path = self.project.pick(self.rng, self.rng.choice(("shared", *CONTESTED)))
        token = self.rng.choice([None, *self.project.tokens.copy()])
        query = {"file": self.project.ids[path], "after": token}
        self.api.call(self.rng.choice(self.api.target.urls), "file", query, timeout=1)

    def survey(self, call: str) -> None:
        root = self.project.root
        queries: dict[str, Json] = {
            "list": {"path": f"{root}/moved", "recursive": "true"},
            "log": {"limit": 10, **self.rng.choice(({}, {"path": f"{root}/shared"}))},
            "conflicts": {"path": self.project.pick(self.rng, self.rng.choice(("hot", "journal")))},
        }
        # Without `after`, what `latest` gives is all its own doing.
        self.ask(call, {**queries.get(call, {}), "after": None if call == "latest" else self.token})

    def trace(self) -> None:
        """Asks what has changed since some earlier read, and for one file's operations."""
        since = self.rng.choice(self.project.reads[-300:])[2]
        self.ask("changes", {"path": f"{self.project.root}/ledger", "since": since, "after": self.token})
        self.ask("log", {"path": self.project.pick(self.rng, "undecided"), "limit": 20, "after": self.token})

    def repeat_a_read(self) -> None:
        reads = self.project.reads
        call, query, token = self.rng.choice(self.rng.choice((reads, reads[-50:])))
        self.api.call(self.rng.choice(self.api.target.urls), call, {**query, "after": None, "at": token})

    def ask(self, call: str, query: Json, body: Json | None = None) -> Any:
        event = self.api.call(self.node, call, query, body)
        if event["status"] != 200:
            # Staying for a while is what gets new operations sent to a node that has no majority.
            if event["status"] == 0 or self.rng.random() < 0.4:
                self.node = self.rng.choice(self.api.target.urls)
            raise NoAnswer(event["answer"])
        if body is None and call != "latest":
            self.project.reads.append((call, query, event["answer"]["token"]))
        return event["answer"]
