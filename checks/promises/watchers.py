"""Watchers, which run from before the first scene until after the last."""

import json
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import asdict
from typing import Any

import ogv

from .clients import Actor
from .cluster import Failed
from .http import Http
from .record import Event, short


class Watcher(threading.Thread):
    """Follows one key's own edits, or with `mine` false every change to the scenes."""

    def __init__(self, actor: Actor, via: str, mine: bool = True) -> None:
        super().__init__(daemon=True)
        self.actor, self.via, self.mine, self.token = actor, via, mine, actor.token
        self.heard: set[str] = set()
        self.process: subprocess.Popen[str] | None = None
        self.closed = False

    def python(self) -> Iterator[Event]:
        repo = ogv.connect(self.actor.url, key=self.actor.key)
        for update in repo.watch(None if self.mine else "s", mine=self.mine, after=self.token):
            changes = [asdict(change) for change in update.changed]
            yield {"token": update.token, "notices": map(asdict, update.notices), "changes": changes}

    def http(self) -> Iterator[Event]:
        a = self.actor
        link = Http(a.site, a.name, a.url.split(","), timeout=25)
        query = {"mine": "true"} if self.mine else {"path": "s"}
        while True:
            yield link.call("watch", since=self.token, wait="true", **query)

    def cli(self) -> Iterator[Event]:
        a = self.actor
        command = [
            a.site.binary,
            "--json",
            "watch",
            "--mine",
            "--after",
            self.token,
            "--url",
            a.url,
            "--key",
            str(a.key),
        ]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        for update in map(json.loads, self.process.stdout or []):
            if "error" in update:
                raise Failed(
                    update["error"]["code"], update["error"]["message"], update["error"]["retryable"]
                )
            yield update
        raise Failed(f"exit {self.process.wait()}", "`ogv watch` has stopped", self.closed)

    def note(self, update: Event) -> None:
        notices = [[short(notice["op"]), notice["happened"]] for notice in update["notices"]]
        changes: list[list[Any]] = [
            [
                (c["before"] or {}).get("path"),
                (c["after"] or {}).get("path"),
                [short(op["op"]) for op in c.get("ops", [])],
            ]
            for c in update["changes"]
        ]
        self.token = update["token"]
        if notices or changes:
            told = {"notices": notices, "changes": changes, "token": self.token}
            self.actor.log.note("watch", who=self.actor.name, via=self.via, mine=self.mine, **told)
        self.heard |= {op for op, _ in notices} | {op for change in changes for op in change[2]}

    def run(self) -> None:
        while not self.closed:
            try:
                for update in getattr(self, self.via)():
                    if self.closed:
                        return
                    self.note(update)
            except (ogv.Error, Failed) as error:
                if not (error.retryable or self.closed):
                    self.actor.log.note(
                        "failed", what=f"watch over {self.via}", code=error.code, text=str(error)
                    )
                time.sleep(0.3)

    def close(self) -> None:
        self.closed = True
        if self.process:
            with suppress(ProcessLookupError):
                self.process.kill()
