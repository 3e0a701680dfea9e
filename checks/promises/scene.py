"""A scene is a short history in a directory of its own, made by actors in different regions."""

import itertools
import random
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from functools import partial
from typing import Any

import ogv

from .clients import Actor, Change, Choice, Client, Mcp, Part, Python, Web, WorkingCopy
from .cluster import Failed
from .formats import join
from .looks import describe, look, look_over_http
from .record import Event, markers, short

BIRTHS = 4
"""A scene's first files come from so many changes, as those that are created together share a node."""


class Scene:
    """Every request is noted as an intent before it is sent, under the message that it will carry."""

    def __init__(self, kind: str, number: int, actors: list[Actor], dice: random.Random) -> None:
        self.kind, self.number, self.actors, self.dice = kind, number, actors, dice
        self.home, self.counter = f"s/{kind}-{number}", itertools.count(1)
        self.site, self.log = actors[0].site, actors[0].log
        self.done: list[Event] = []  # The acknowledgements of what could be undone.
        self.clients: list[Client] = []

    def cast(self, *kinds: type[Client]) -> None:
        """Gives each actor an interface. Only the first actor ever runs an MCP server."""
        choices = [[k for k in kinds if k is not Mcp or n == 0] for n in range(len(self.actors))]
        self.clients = [
            self.dice.choice(k)(actor, self.home) for k, actor in zip(choices, self.actors, strict=True)
        ]
        self.dice.shuffle(self.clients)

    def lines(self, count: int = 1) -> str:
        return "".join(f"m{self.number}x{next(self.counter)}\n" for _ in range(count))

    def begin(self, files: int, lines: int, suffix: str = "") -> None:
        parts = [Part(f"{self.home}/f{n}{suffix}", None, self.lines(lines)) for n in range(files)]
        founder = Python(self.dice.choice(self.actors), self.home)
        for birth in range(min(files, BIRTHS)):
            ack = self.land(founder, Change(parts[birth::BIRTHS]))
            if not ack or ack["held"] is not False:
                raise Failed("not_set_up", "a node has voided one of the scene's first changes", True)
        self.done.clear()
        self.meet()

    def meet(self) -> None:
        """The actors tell each other their tokens, unless a cut parts them."""
        if not self.site.parted.is_set():
            token = join(*(actor.token for actor in self.actors))
            for actor in self.actors:
                actor.learn(token)

    def together(self, step: Callable[[Client], object], clients: Iterable[Client] = ()) -> None:
        with ThreadPoolExecutor(len(self.clients)) as pool:
            list(pool.map(step, clients or self.clients))

    def name(self) -> str:
        return f"i{self.number}x{next(self.counter)}"

    def act(
        self, client: Client, what: str, send: Callable[[str], Event], name: str = "", **fields: Any
    ) -> Event | None:
        actor, name = client.actor, name or self.name()
        via = "http" if client.via == "mcp" and what == "decide" else client.via
        fields |= {
            "scene": self.home,
            "who": actor.name,
            "via": via,
            "harm": client.harm,
            "knew": actor.token,
        }
        self.log.note("intent", id=name, what=what, **fields)
        actor.unsure = False
        try:
            got = send(name)
        except Failed as error:
            unsure = actor.unsure or error.code == "abandoned"
            self.log.note("refused", id=name, code=error.code, text=error.text, unsure=unsure)
            return None
        finally:
            client.harm = None
        told = {"op": short(got["op"]), "saved": got.get("saved", True), "unsure": actor.unsure}
        told["held"] = got.get("held") if got.get("read_back", True) else None
        if "left" in got:
            told["left"] = got["left"]
            told["lost"] = sorted({x["author"] for x in got["removed"] + got["dropped"]})
        told |= {part: got[part] for part in ("token", "text") if got.get(part)}
        ack = self.log.note("ack", id=name, **told)
        actor.learn(ack.get("token"))
        if ack["op"] and ack["saved"]:
            self.done.append(ack)
        return ack

    def land(self, client: Client, change: Change) -> Event | None:
        if not change.parts:
            return None
        return self.act(
            client, "edit", lambda name: client.land(change, name), base=client.base, **asdict(change)
        )

    def splice(self, path: str, text: str) -> Part:
        """Adds, replaces or removes a line or two."""
        lines = text.splitlines(keepends=True)
        start = self.dice.randint(0, len(lines))
        end = min(len(lines), start + self.dice.choice([0, 1, 1, 1, 2]))
        new = self.lines(self.dice.choice([0, 1, 1, 1, 2]) or int(start == end or len(lines) < 4))
        return Part(path, text, "".join(lines[:start]) + new + "".join(lines[end:]))

    def splices(self, files: dict[str, str], count: int) -> list[Part]:
        return [
            self.splice(path, files[path]) for path in self.dice.sample(sorted(files), min(count, len(files)))
        ]

    def arm(self, client: Client, within: float = 0.4, final: bool = True) -> None:
        """Has a client that is a process of its own paused or killed during its next request."""
        if isinstance(client, (WorkingCopy, Mcp)):
            hows = ["pause", "pause", "kill"] + ["abandon"] * final
            how = self.dice.choice(hows) if client.via == "cli" else "pause"
            seconds = self.dice.choice([0.5, 1.9, 2.2, 5]) if how == "pause" else self.dice.choice([0, 3])
            client.harm = {"how": how, "after": round(self.dice.uniform(0.01, within), 3), "seconds": seconds}

    def listed(self, actor: Actor) -> tuple[list[ogv.Conflict], str]:
        token = actor.token
        found = actor.retry(lambda: actor.repo.at(token).conflicts(self.home))
        return [conflict for conflict in found if conflict.kind != "pending_change"], token

    def choose(self, client: Client, conflict: ogv.Conflict, token: str, how: str = "") -> Choice:
        shown = client.actor.retry(lambda: describe(conflict))
        hows = ["keep", "keep", "keep", "drop"]
        if conflict.kind not in ("name", "path_taken"):
            hows += ["all", "all", "text", "text"] + ["merge"] * (client.via != "cli")
        how = how or self.dice.choice(hows)
        if how == "keep":
            kept = self.dice.choice(conflict.contenders)
            shares_op = sum(c.op == kept.op for c in conflict.contenders) > 1
            return Choice(conflict, token, how, kept.edit if shares_op else kept.op)
        if how != "text":
            return Choice(conflict, token, how)
        # A merge by hand: most of the file, most of the held lines, and perhaps a line of the decider's own.
        lines = [
            line for line in (conflict.text or "").splitlines(keepends=True) if self.dice.random() < 0.95
        ]
        sides = [
            s
            for c in shown["contenders"]
            if not c["in_tree"]
            for s in c["sides"]
            if s["path"] == conflict.path
        ]
        held = {m for s in sides for m in markers(s["text"]) - markers(s["base"])} - markers(conflict.text)
        at = min((s.start for c in conflict.contenders for s in c.sides), default=0)
        lines[at:at] = [f"{m}\n" for m in sorted(held) if self.dice.random() < 0.8]
        return Choice(conflict, token, how, "".join(lines) + self.lines(self.dice.randint(0, 1)))

    def decide(self, client: Client, choice: Choice) -> Event | None:
        value = short(choice.value) if choice.how == "keep" else choice.value
        shown: Event = {
            "base": choice.token,
            "conflict": describe(choice.conflict),
            "how": choice.how,
            "value": value,
        }
        return self.act(client, "decide", lambda name: client.decide(choice, name), **shown)

    def decide_any(self, client: Client, think: float = 0) -> Event | None:
        conflicts, token = self.listed(client.actor)
        if not conflicts:
            return None
        choice = self.choose(client, self.dice.choice(conflicts), token)
        time.sleep(think)
        return self.decide(client, choice)

    def undo(self, client: Client, ack: Event | None = None) -> Event | None:
        """Undoes something that this client knows of, most often the latest."""
        known = [
            a
            for a in self.done
            if join(client.actor.token, a.get("token", client.actor.token)) == client.actor.token
        ]
        if not known:
            return None
        target = ack or self.dice.choice([known[-1], self.dice.choice(known)])

        def attempt(*paths: str) -> Event | None:
            return self.act(client, "undo", partial(client.undo, target["op"], [*paths]), target=target["id"])

        return attempt() or attempt(self.home)  # An undo splits a change only if it is given paths.

    def glance(self) -> None:
        """Reads, searches and lists at an exact cut, while the faults go on."""
        actor = self.dice.choice(self.actors)
        token = actor.token
        seen = look(actor, self.home, token, search=True)
        self.log.note("glance", **seen, http=look_over_http(actor, self.home, token))


ANY: tuple[type[Client], ...] = (Python, Python, Web, WorkingCopy, Mcp)
