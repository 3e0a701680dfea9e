"""Tokens and bundles, decoded from docs/formats.md alone."""

import base64
from collections.abc import Callable, Iterable
from typing import Any

from blake3 import blake3

from .record import Event, markers, short

Position = tuple[int, int]  # A stream, and the number of a pack in it.

BODIES = [
    "genesis",
    "grant",
    "revoke",
    "tag",
    "chunk",
    "edits",
    "staged",
    "publish",
    "level",
    "hold",
    "part",
    "claim",
    "step",
    "grant",
    "refuse",
    "branch",
    "protect",
]
ACTS = ["work", "close", "review", "test"]
STEPS = ["publish", "void", "withdraw", "renew"]


def varint(value: int) -> bytes:
    out = bytearray()
    while value > 127:
        out.append(value & 127 | 128)
        value >>= 7
    return bytes(out) + bytes([value])


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data, self.at = data, 0

    def take(self, count: int) -> bytes:
        self.at += count
        return self.data[self.at - count : self.at]

    def number(self) -> int:
        value = shift = 0
        while True:
            byte = self.data[self.at]
            self.at += 1
            value |= (byte & 127) << shift
            if byte < 128:
                return value
            shift += 7

    def numbers(self, count: int) -> None:
        for _ in range(count):
            self.number()

    def blob(self) -> bytes:
        return self.take(self.number())

    def name(self) -> str:
        return short(self.blob().hex())

    def many(self, item: Callable[[], Any]) -> list[Any]:
        """A list. An option is encoded like a list of at most one."""
        return [item() for _ in range(self.number())]

    def position(self) -> Position:
        return int.from_bytes(self.take(8), "little"), self.number()


def decode_token(token: str) -> tuple[bytes, list[Position]]:
    reader = Reader(base64.urlsafe_b64decode(token.removeprefix("ogv1_").partition("~")[0] + "=="))
    return reader.take(8), reader.many(reader.position)


def encode_token(cluster: bytes, positions: Iterable[Position]) -> str:
    heads = dict(sorted(positions))
    packs = b"".join(stream.to_bytes(8, "little") + varint(number) for stream, number in heads.items())
    return "ogv1_" + base64.urlsafe_b64encode(cluster + varint(len(heads)) + packs).decode().rstrip("=")


def join(*tokens: str) -> str:
    """A token for all that any of these has."""
    decoded = [decode_token(token) for token in tokens]
    return encode_token(decoded[0][0], (position for _, positions in decoded for position in positions))


class Operation(Reader):
    """One operation of format 1, 2 or 3. It is read once, and its id is worked out on the way."""

    def __init__(self, data: bytes) -> None:
        super().__init__(data)
        self.hashed, self.copied, self.salts = blake3(), 0, 0
        self.seed = blake3(b"ogv2 sl:" + data[-80:-64])
        self.manners: set[int] = set()
        self.written: set[str] = set()
        self.format = self.number()
        if self.format not in (1, 2, 3):
            raise ValueError(f"operations of format {self.format} are not understood")
        _, author, _ = self.blob(), self.name(), self.many(self.blob)
        self.parents: list[str] = self.many(self.name)
        if self.format > 1:
            self.many(self.position)
        self.number()
        message = self.string().decode(errors="replace")
        self.many(lambda: (self.string(whole=True), self.string(whole=True)))
        kind = self.number()
        self.facts: Event = {"kind": BODIES[kind], "author": author, "parents": self.parents}
        self.facts |= {"message": message, **self.body(kind)}
        if self.manners == {1}:
            self.facts["waits"] = True
        if self.written:
            self.facts["writes"] = sorted(self.written)
        if len(data) - self.at != (80 if self.salts else 64):
            raise ValueError(f"an operation of kind {kind} does not end where it should")
        self.hashed.update(data[self.copied : self.at])
        self.id = short(self.hashed.hexdigest())

    def salted(self, line: bytes) -> bytes:
        self.salts += 1
        return blake3(line, key=self.seed.digest(32, seek=32 * (self.salts - 1))).digest()

    def replace(self, start: int, by: bytes) -> None:
        self.hashed.update(self.data[self.copied : start] + by)
        self.copied = self.at

    def sealed(self, whole: bool = False) -> bytes:
        start, text = self.at, self.blob()
        *finished, last = text.split(b"\n")
        lines = [text] if whole else [line + b"\n" for line in finished] + [last] * bool(last)
        joined = b"".join(len(line).to_bytes(4, "little") + self.salted(line) for line in lines)
        digest = blake3(joined).digest() if lines else bytes(32)
        self.replace(start, varint(len(lines)) + bytes([not whole and text.endswith(b"\n"), 32]) + digest)
        return text

    def string(self, whole: bool = False) -> bytes:
        return self.sealed(whole) if self.format > 1 else self.blob()

    def text(self, whole: bool = False) -> None:
        if self.format > 1:
            self.written |= markers(self.sealed(whole).decode(errors="replace"))
            return
        start, text = self.at, self.blob()
        lines = text.count(b"\n") + bool(text.rpartition(b"\n")[2])
        self.replace(start, varint(lines) + b"\x20" + blake3(text).digest())

    def piece(self) -> None:
        match self.number():
            case 0:
                self.text()
            case 1:
                self.numbers(4)
            case _:
                _, start, digest = self.number(), self.at, self.blob()
                if self.format > 1:
                    self.replace(start, b"\x20" + self.salted(digest))
                self.many(self.blob)

    def ref(self) -> str:
        parent, _ = self.number(), self.number()
        return self.parents[parent]

    def entry(self) -> None:
        _ = self.blob(), self.number()

    def edit(self) -> str | None:
        """Gives the operation that created the edit's file, unless this edit does."""
        kind, file = self.number(), None
        if kind == 0:
            self.entry()
            self.many(self.piece)
        else:
            file = self.ref()
            if kind == 1:
                self.many(lambda: (self.many(lambda: self.numbers(4)), self.many(self.piece)))
            else:
                self.many(self.rename)
            _ = self.many(self.ref), self.many(self.ref)
        if self.format > 1:
            manner, _, _ = self.number(), self.many(self.ref), self.many(self.credit)
            self.manners.add(manner % 64)
            if manner >= 64:
                self.short_ids()  # The notes that it passes.
        return file

    def short_ids(self) -> list[bytes]:
        return self.many(lambda: self.take(8))

    def edit_id(self) -> tuple[str, int]:
        return self.name(), self.number()

    def rename(self) -> None:
        _ = self.ref(), self.many(self.entry), self.many(self.ref), self.short_ids()

    def credit(self) -> None:
        self.numbers(5)
        _ = self.blob(), self.many(self.blob), self.number()

    def edits(self) -> list[str]:
        return sorted(set(self.many(self.edit)) - {None})

    def grant(self) -> Event:
        _, name = self.blob(), self.blob().decode()
        self.numbers(3)
        return {"name": name}

    def held(self) -> str:
        _, _, _, op, _ = self.blob(), self.number(), self.number(), self.name(), self.number()
        return op

    def anchor(self) -> None:
        def origin() -> object:
            return self.edit_id(), self.number()

        self.many(
            lambda: (self.many(origin), self.many(lambda: (origin(), self.number())), self.many(origin))
        )
        _ = self.many(self.entry), self.many(self.blob), self.many(self.position)

    def branch(self) -> Event:
        facts: Event = {"branch": self.blob().decode(), "number": self.number(), "act": ACTS[self.number()]}
        match facts["act"]:
            case "work":
                _ = self.many(self.name), self.edits(), self.many(self.anchor)
            case "close":
                facts["works"] = self.many(self.name)
            case "review":
                facts |= {"state": self.name(), "approves": bool(self.number())}
            case _:
                facts |= {"test": self.blob().decode(), "states": self.many(self.name)}
                facts |= {"cut": self.many(self.position), "passed": bool(self.number())}
        return facts

    def merge(self) -> Event:
        facts: Event = {
            "branch": self.blob().decode(),
            "works": self.many(self.name),
            "parts": self.many(self.name),
        }
        self.many(lambda: (self.edit_id(), self.edit_id()))
        return facts

    def rule(self) -> Event:
        facts: Event = {
            "paths": [path.decode(errors="replace") for path in self.many(self.blob)],
            "approvals": self.number(),
        }
        _ = self.many(self.blob), self.many(self.blob), self.many(self.blob)
        return facts | {"replaces": self.many(self.name)}

    def driver(self) -> Event:
        """A node's attempt names the `change` that a client signed."""
        match self.number():
            case 2 if self.number() == 2:
                return {"merges": self.many(self.merge), "tests": self.many(self.name)}
            case 2:
                self.many(self.edit_id)
                self.many(lambda: (self.edit_id(), self.short_ids()))
            case 3:
                change, _, _, _ = self.name(), self.name(), self.number(), self.take(8)
                self.numbers(4)
                return {"change": change}
        return {}

    def body(self, kind: int) -> Event:
        """`about` lists the operations whose files or claims this one concerns."""
        facts: Event = {}
        if kind == 0:
            self.numbers(2)
            facts = self.grant()
            self.numbers(int(self.format > 1))  # The level.
        elif kind in (1, 13):
            facts = self.grant()
            if kind == 13:
                _ = self.many(lambda: self.many(self.blob)), self.many(self.number), self.number()
        elif kind == 2:
            self.blob()
        elif kind == 3:
            _ = self.blob(), self.many(self.position), self.blob()
        elif kind == 4:
            self.text(whole=True)
        elif kind in (5, 6, 10):
            facts["about"] = self.edits()
        elif kind == 7:
            facts["about"] = self.many(self.name)
        elif kind == 8:
            self.numbers(2)
        elif kind == 9:
            facts["about"] = self.many(self.held)
        elif kind == 11:
            facts["first"] = [op for _, op in self.many(lambda: (self.number(), self.name()))]
            facts |= self.driver()
            facts["about"] = facts["first"] + self.edits()
            facts["lists"] = [op for op, *_ in self.many(lambda: (self.name(), self.number(), self.number()))]
            self.many(lambda: (self.blob(), self.blob()))
            self.many(lambda: (self.many(self.position), self.many(self.blob)))
        elif kind == 12:
            facts = {"about": [self.name()], "step": STEPS[self.number()]}
        elif kind == 14:
            facts["about"] = [self.name()]
            self.number()
        elif kind == 15:
            facts = self.branch()
        elif kind == 16:
            facts = self.rule()
        else:
            raise ValueError(f"operations of kind {kind} are not understood")
        return facts


def read_bundle(data: bytes) -> Event:
    """Every pack, and every operation with the packs that hold it. Both are in the bundle's order."""
    frames = Reader(data[9:])
    ops: dict[str, Event] = {}
    packs: list[list[object]] = []
    while True:
        length, _ = int.from_bytes(frames.take(4), "little"), frames.take(4)
        record = Reader(frames.take(length))
        kind = record.number()
        if kind == 2:
            return {"ops": ops, "packs": packs}
        if kind == 0:
            genesis = Operation(record.blob())
            ops[genesis.id] = genesis.facts | {"packs": []}
            continue
        if kind not in (1, 3):
            raise ValueError(f"records of kind {kind} are not understood")
        position = record.position()
        packs.append([position, record.many(record.position)])
        for op in map(Operation, record.many(record.blob)):
            ops.setdefault(op.id, op.facts | {"packs": []})["packs"].append(position)
        if kind == 3:
            record.many(record.number)  # The pack's time.
        if record.at != length:
            raise ValueError("a pack does not end where it should")
