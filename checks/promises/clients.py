"""The same few requests, made through Python, HTTP, a working copy or MCP."""

import json
import random
import re
import shutil
import signal
import subprocess
import time
from abc import ABC, abstractmethod
from collections.abc import Callable
from contextlib import suppress
from dataclasses import asdict, dataclass, field
from functools import partial
from typing import Any, TypeVar

import ogv

from .cluster import PATIENCE, Failed, Site, answer
from .formats import join
from .http import Http
from .record import Event, Log, now

T = TypeVar("T")


@dataclass
class Part:
    """What a change does to one file. `before` is None for a new file, and `after` for a deleted one."""

    path: str
    before: str | None
    after: str | None
    to: str | None = None


@dataclass
class Change:
    parts: list[Part]
    each_file: bool = False
    if_unchanged: bool = False


@dataclass
class Choice:
    """A decision on a conflict, as it was listed at `token`."""

    conflict: ogv.Conflict
    token: str
    how: str  # keep, all, drop, merge or text
    value: str = ""  # The operation or edit to keep, or the merged text.


@dataclass
class Actor:
    """One key, used from one region by one thread at a time. `token` has all that it has seen."""

    site: Site
    log: Log
    name: str
    region: str
    token: str
    dice: random.Random
    unsure: bool = False  # Whether the last request had an attempt whose end is unknown.
    repo: ogv.Repository = field(init=False)
    http: Http = field(init=False)
    server: subprocess.Popen[str] | None = None

    def __post_init__(self) -> None:
        near = self.site.urls(self.region)
        self.dice.shuffle(near)
        self.url, self.key = ",".join(near), self.site.key(self.name)
        self.repo = ogv.connect(self.url, key=self.key, timeout=self.site.timeout)
        self.http = Http(
            self.site,
            self.name,
            near + [n["url"] for n in self.site.nodes if n["url"] not in near],
            self.site.timeout,
        )

    def learn(self, token: str | None) -> None:
        self.token = join(self.token, token or self.token)

    def retry(self, call: Callable[[], T], repo: ogv.Repository | None = None) -> T:
        """Does what the manual says to do after a retryable error. `repo` is the client that `call` uses."""
        began = now()
        while True:
            try:
                return call()
            except (ogv.Error, Failed) as error:
                if not error.retryable:
                    raise Failed(error.code, str(error), False) from None
                if now() - began > PATIENCE:
                    raise Failed("gave_up", str(error), False) from None
                self.log.note("retry", who=self.name, code=error.code)
                self.unsure = True
                if isinstance(error, ogv.NotConfirmed):
                    call = partial((repo or self.repo).send, error.change)  # type: ignore[assignment]
                time.sleep(0.2)

    def cli(self, *args: object, key: str = "") -> Any:
        return self.site.cli(
            "--timeout", self.site.timeout, *args, "--url", self.url, "--key", key or self.key
        )

    def command(self, *args: object, key: str = "") -> Any:
        """Runs `ogv` until it has an answer."""
        return self.retry(partial(self.cli, *args, key=key))

    def close(self) -> None:
        if self.server:
            self.server.kill()
            self.server.wait()
            self.server = None


class Client(ABC):
    """An actor at work on one directory. A change is made against the last read."""

    via: str

    def __init__(self, actor: Actor, home: str) -> None:
        self.actor, self.home = actor, home
        self.base = actor.token  # The cut of the last read.
        self.harm: Event | None = None  # What is to happen to this client's process during its next request.

    @abstractmethod
    def read(self) -> dict[str, str]: ...

    @abstractmethod
    def land(self, change: Change, message: str) -> Event: ...

    @abstractmethod
    def decide(self, choice: Choice, message: str) -> Event: ...

    @abstractmethod
    def undo(self, op: str, paths: list[str], message: str) -> Event: ...

    def saw(self, files: dict[str, str], token: str) -> dict[str, str]:
        """Notes a read, so that it can be compared with what its token means."""
        a = self.actor
        a.log.note("read", scene=self.home, via=self.via, after=a.token, token=token, files=files)
        self.base = token
        return files

    def hurt(self, process: subprocess.Popen[Any]) -> None:
        """Pauses or kills the process a moment into its request, between the steps of a claim."""
        harm, self.harm = self.harm, None
        if harm:
            time.sleep(harm["after"])
            self.actor.unsure = True
            process.send_signal(signal.SIGSTOP if harm["how"] == "pause" else signal.SIGKILL)
            time.sleep(harm["seconds"])
            process.send_signal(signal.SIGCONT)
            if harm["how"] == "abandon" and process.wait() == -signal.SIGKILL:
                raise Failed("abandoned", "the client was killed for good", False)


class Python(Client):
    via = "python"

    def read(self) -> dict[str, str]:
        a = self.actor
        a.repo.observe(a.token)
        in_reach = a.repo if a.repo.complete else a.repo.at(a.repo.token)
        paths = [entry.path for entry in a.retry(lambda: in_reach.ls(self.home))]
        found = a.retry(lambda: a.repo.read_many(paths, missing_ok=True))
        self.files = {file.path: file for file in found if file}
        for token in {
            file.token for file in self.files.values()
        }:  # One call to each node is not one exact cut.
            a.log.note("handed", via=self.via, after=a.token, token=token)
        self.base = a.token
        a.learn(a.repo.token)
        return {path: file.text for path, file in self.files.items()}

    def edits(self, change: Change) -> list[ogv.Edit]:
        edits = []
        for part in change.parts:
            if part.before is None:
                edits.append(ogv.create(part.path, part.after or ""))
            elif part.after is None:
                edits.append(self.files[part.path].delete())
            elif part.after != part.before:
                edits.append(self.files[part.path].write(part.after))
            if part.to:
                edits.append(self.files[part.path].move(part.to))
        return edits

    def land(self, change: Change, message: str) -> Event:
        a, edits = self.actor, self.edits(change)
        if change.if_unchanged:
            call = partial(a.repo.land, *edits, message=message, if_unchanged=self.base, within=[self.home])
        elif a.dice.random() < 0.7:
            call = partial(a.repo.land, *edits, message=message, each_file=change.each_file)
        else:  # Stored, restored and sent twice, as by a process that restarts.
            signed = a.retry(lambda: a.repo.sign(*edits, message=message, each_file=change.each_file))
            call = partial(a.repo.send, ogv.Change(bytes(signed)))
            a.retry(call)
        return asdict(a.retry(call))

    def decide(self, choice: Choice, message: str) -> Event:
        names = {"keep": "keep", "text": "content", "all": "keep_all"}
        options: Event = {
            names.get(choice.how, choice.how): choice.value if choice.how in ("keep", "text") else True
        }
        return asdict(
            self.actor.retry(lambda: self.actor.repo.decide(choice.conflict, message=message, **options))
        )

    def undo(self, op: str, paths: list[str], message: str) -> Event:
        self.actor.repo.observe(self.actor.token)
        return asdict(self.actor.retry(lambda: self.actor.repo.undo(op, paths=paths, message=message)))


class Web(Client):
    via = "http"

    def files_in_reach(self) -> Any:
        a = self.actor
        listing = partial(a.http.call, "list", path=self.home, recursive="true")
        try:
            return listing(after=a.token)
        except Failed as error:
            if error.code != "unavailable":
                raise
            return listing(at=a.token)

    def read(self) -> dict[str, str]:
        a = self.actor
        page = a.retry(self.files_in_reach)
        files = {
            item["path"]: a.retry(partial(a.http.call, "file", path=item["path"], at=page["token"]))["text"]
            for item in page["items"]
        }
        self.saw(files, page["token"])
        a.learn(page["token"])
        return files

    def post(self, wish: Event) -> Event:
        a = self.actor
        draft = a.retry(lambda: a.http.call("drafts", wish, after=a.token))
        if not draft["operations"]:
            return {"op": None, "saved": False}
        body = {"operations": a.http.sign(draft), "outcome": True}
        for _ in range(1 + (a.dice.random() < 0.2)):  # Sometimes twice.
            saved = a.retry(lambda: a.http.call("operations", body, after=a.token))
        outcome = saved.get("outcome") or {"read_back": False}
        told = {name: (draft.get("foreseen") or {}).get(name, []) for name in ("left", "removed", "dropped")}
        return {**outcome, **told, "op": draft["op"], "token": saved["token"]}

    def land(self, change: Change, message: str) -> Event:
        wish: Event = {"message": message, "each_file": change.each_file, "create": [], "change": []}
        for part in change.parts:
            if part.before is None:
                wish["create"].append({"path": part.path, "text": part.after})
                continue
            edit: Event = {
                "path": part.path,
                "at": self.base,
                "delete": part.after is None,
                "move_to": part.to,
            }
            wish["change"].append(edit | {"text": None if part.after == part.before else part.after})
        if change.if_unchanged:
            wish["if_unchanged"] = {"since": self.base, "paths": [self.home]}
        return self.post(wish)

    def decide(self, choice: Choice, message: str) -> Event:
        decide = {
            "conflict": choice.conflict.id,
            choice.how: choice.value if choice.how in ("keep", "text") else True,
        }
        return self.post({"message": message, "change": [{"at": choice.token, "decide": decide}]})

    def undo(self, op: str, paths: list[str], message: str) -> Event:
        return self.post({"message": message, "undo": {"op": op, "paths": paths}})


class WorkingCopy(Client):
    via = "cli"

    def __init__(self, actor: Actor, home: str) -> None:
        super().__init__(actor, home)
        self.dir = actor.site.root / "copies" / f"{actor.name}-{home.replace('/', '-')}"
        self.clean = False  # Whether the copy exists, and has no edits that were refused.

    def run(self, *args: object, inside: bool = False) -> Event:
        def once() -> Event:
            command = [a.site.binary, "--json", "--timeout", str(a.site.timeout), *map(str, [*args, *where])]
            pipe = subprocess.PIPE
            with subprocess.Popen(
                command, cwd=self.dir if inside else None, stdout=pipe, stderr=pipe
            ) as process:
                self.hurt(process)
                try:
                    out, errors = process.communicate(timeout=PATIENCE)
                except subprocess.TimeoutExpired:
                    process.kill()
                    raise Failed("hung", str(args), False) from None
            if process.returncode == -signal.SIGKILL:
                raise Failed("killed", "", True)
            return dict(answer(process.returncode, out, errors))

        a = self.actor
        where = [] if inside else ["--key", a.key] + ["--url", a.url] * (args[0] != "clone")
        return a.retry(once)

    def files(self) -> dict[str, str]:
        found = (path for path in (self.dir / self.home).rglob("*") if path.is_file())
        return {str(path.relative_to(self.dir)): path.read_text() for path in found}

    def read(self) -> dict[str, str]:
        if not self.clean:
            shutil.rmtree(self.dir, ignore_errors=True)
            self.run("clone", self.actor.url, self.dir, "--only", self.home)
            self.clean = True
        synced = self.run("sync", "--after", self.actor.token, inside=True)
        files = self.files()
        if not (synced["left"] or synced["offline"]):
            self.saw(files, synced["token"])
        self.actor.learn(synced["token"])
        return files

    def land(self, change: Change, message: str) -> Event:
        self.clean, harm, self.harm = False, self.harm, None
        for part in change.parts:
            path = self.dir / part.path
            if part.after is None:
                path.unlink()
            else:
                path.write_text(part.after)
            if part.to:
                self.run("mv", part.path, part.to, inside=True)
        self.harm = harm
        options = ["--each-file"] * change.each_file + ["--if-unchanged"] * change.if_unchanged
        # To remove just the lines that a sync brought is to go back to an older version, which must be named.
        if any(
            it.after and set(it.after.splitlines()) < set((it.before or "").splitlines())
            for it in change.parts
        ):
            options += [part.to or part.path for part in change.parts]
        landed = self.run("land", "-m", message, *options, inside=True)
        self.clean = True
        return landed

    def decide(self, choice: Choice, message: str) -> Event:
        options = ["--keep", choice.value] if choice.how == "keep" else [f"--{choice.how}"]
        if choice.how == "text":
            merged = self.dir.with_name(f"{message}.merged")
            merged.write_text(choice.value)
            options = ["--file", str(merged)]
        return self.run("decide", choice.conflict.id, *options, "--at", choice.token, "-m", message)

    def undo(self, op: str, paths: list[str], message: str) -> Event:
        return self.run("undo", op, *paths, "--after", self.actor.token, "-m", message)


class Mcp(Web):
    """Edits and undoes through MCP. That shows no token, so it decides over HTTP, at an exact cut."""

    via = "mcp"

    def ask(self, method: str, harmed: bool = False, **params: object) -> Event:
        a, pipe = self.actor, subprocess.PIPE
        if not a.server:
            command = [
                a.site.binary,
                "mcp",
                "--url",
                a.url,
                "--key",
                str(a.key),
                "--timeout",
                str(a.site.timeout),
            ]
            a.server = subprocess.Popen(
                command, stdin=pipe, stdout=pipe, stderr=subprocess.DEVNULL, text=True
            )
            self.ask(
                "initialize",
                protocolVersion="2025-06-18",
                capabilities={},
                clientInfo={"name": "c", "version": ""},
            )
            print(
                '{"jsonrpc": "2.0", "method": "notifications/initialized"}', file=a.server.stdin, flush=True
            )
        with suppress(BrokenPipeError):
            request = {"jsonrpc": "2.0", "id": 1, "method": method, "params": params}
            print(json.dumps(request), file=a.server.stdin, flush=True)
        if harmed:
            self.hurt(a.server)
        line = a.server.stdout.readline() if a.server.stdout else ""
        if not line:
            status, a.server = a.server.wait(), None
            raise Failed(f"exit {status}", "the MCP server has stopped", status == 75)
        return dict(json.loads(line)["result"])

    def tool(self, name: str, **arguments: object) -> str:
        result = self.ask("tools/call", harmed=name in ("land", "undo"), name=name, arguments=arguments)
        text = re.sub(r"^\[incomplete:.*?\]\s*", "", result["content"][0]["text"], flags=re.DOTALL)
        if result["isError"]:
            code = text.partition(":")[0]
            raise Failed(
                code.removesuffix(" (retryable)"), text, code.endswith((" (retryable)", "not_confirmed"))
            )
        return text

    def read(self) -> dict[str, str]:
        files, self.versions = {}, {}
        for path in Python(self.actor, self.home).read():
            try:
                head, *lines = self.actor.retry(partial(self.tool, "read", path=path)).splitlines()
            except Failed as error:
                if error.code == "not_found":
                    continue
                raise
            files[path] = "".join(
                line.partition("\t")[2] + "\n" for line in lines if re.match(r"\d+\t", line)
            )
            self.versions[path] = re.findall(r"version (\w+)", head)[0]
        return files

    def write(self, name: str, **arguments: object) -> Event:
        """After `not_confirmed`, the same call sends the change that the server has kept."""
        try:
            text = self.actor.retry(partial(self.tool, name, **arguments))
        except Failed as error:
            if error.code == "gave_up":  # Or else the next scene's first write would send this one.
                self.actor.close()
            raise
        found = re.search(r"\b(Landed|Held|Dropped|Saved)\b\D*?([0-9a-f]{12})\b", text)
        if not found:
            return {"op": None, "saved": False, "text": text}
        known = "its outcome could not be read" not in text
        return {"op": found[2], "held": found[1] in ("Held", "Dropped"), "read_back": known, "text": text}

    def land(self, change: Change, message: str) -> Event:
        changes: list[Event] = []
        for part in change.parts:
            file: Event = {"path": part.path, "version": self.versions.get(part.path)}
            if part.after != part.before:
                changes.append(file | ({"delete": True} if part.after is None else {"content": part.after}))
            if part.to:
                changes.append({"path": part.path, "move_to": part.to})
        return self.write("land", changes=changes, each_file=change.each_file, message=message)

    def undo(self, op: str, paths: list[str], message: str) -> Event:
        return self.write("undo", op=op, paths=paths, message=message)
