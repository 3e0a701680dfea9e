"""Operations as plain data, and their decoder (docs/formats.md)."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple, TypeVar

from blake3 import blake3

T = TypeVar("T")
SIGNATURE_BYTES = 64


class FormatError(Exception):
    """The input is not what docs/formats.md describes."""


class EditId(NamedTuple):
    op: bytes
    place: int


class Span(NamedTuple):
    edit: EditId
    start: int
    length: int


class Blob(NamedTuple):
    size: int
    hash: bytes


class Entry(NamedTuple):
    path: bytes
    mode: int


Piece = bytes | Span | Blob


@dataclass(frozen=True)
class Hunk:
    spends: list[Span]
    pieces: list[Piece]


@dataclass(frozen=True)
class Create:
    entry: Entry
    content: list[Piece]


@dataclass(frozen=True)
class Change:
    """A `Content` or `Name` edit. A name edit's `change` is given as its one hunk."""

    file: EditId
    is_name: bool
    hunks: list[Hunk]
    settles: list[EditId]
    keeps: list[EditId]
    entry: Entry | None
    seen: list[EditId]


@dataclass(frozen=True)
class Operation:
    """What reduction needs of an operation."""

    id: bytes
    parents: list[bytes]
    stamp: int
    edits: list[Create | Change]
    is_staged: bool
    publishes: list[bytes]


def split_lines(text: bytes) -> list[bytes]:
    *whole, last = text.split(b"\n")
    return [line + b"\n" for line in whole] + ([last] if last else [])


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


class Reader:
    """The Postcard rules in use."""

    def __init__(self, data: bytes) -> None:
        self.data = data
        self.at = 0

    def take(self, length: int) -> bytes:
        if self.at + length > len(self.data):
            raise FormatError("a record ends early")
        self.at += length
        return self.data[self.at - length : self.at]

    def number(self) -> int:
        value = 0
        for shift in range(0, 70, 7):
            [byte] = self.take(1)
            value |= (byte & 127) << shift
            if byte < 128:
                return value
        raise FormatError("a varint is too long")

    def choice(self, variants: int) -> int:
        if (number := self.number()) >= variants:
            raise FormatError(f"variant {number} is unknown")
        return number

    def string(self) -> bytes:
        return self.take(self.number())

    def id(self) -> bytes:
        if len(value := self.string()) != 32:
            raise FormatError("an id does not have 32 bytes")
        return value

    def option(self, item: Callable[[], T]) -> T | None:
        return item() if self.choice(2) else None

    def each(self, item: Callable[[], T]) -> list[T]:
        return [item() for _ in range(self.number())]

    def cut(self) -> dict[bytes, int]:
        return dict(self.each(self.position))

    def position(self) -> tuple[bytes, int]:
        return self.take(8), self.number()

    def end(self) -> None:
        if self.at != len(self.data):
            raise FormatError("bytes are left over after a record")


class _OperationReader(Reader):
    """Hashes as it reads, with each text replaced by its count of lines and its hash."""

    def __init__(self, encoded: bytes) -> None:
        super().__init__(encoded[:-SIGNATURE_BYTES])
        self.parents: list[bytes] = []
        self.hasher = blake3()
        self.hashed = 0

    def text(self) -> bytes:
        self.hasher.update(self.data[self.hashed : self.at])
        text = self.string()
        self.hasher.update(varint(len(split_lines(text))) + b"\x20" + blake3(text).digest())
        self.hashed = self.at
        return text

    def ref(self) -> EditId:
        return EditId(self.parents[self.choice(len(self.parents))], self.number())

    def span(self) -> Span:
        return Span(self.ref(), self.number(), self.number())

    def entry(self) -> Entry:
        return Entry(self.string(), self.choice(3))

    def piece(self) -> Piece:
        match self.choice(3):
            case 0:
                return self.text()
            case 1:
                return self.span()
            case _:
                blob = Blob(self.number(), self.id())
                self.each(self.id)
                return blob

    def hunk(self) -> Hunk:
        return Hunk(self.each(self.span), self.each(self.piece))

    def edit(self) -> Create | Change:
        kind = self.choice(3)
        if kind == 0:
            return Create(self.entry(), [self.piece()] if self.choice(2) else [])
        file, hunks, entry, seen = self.ref(), [], None, []
        if kind == 1:
            hunks = self.each(self.hunk)
        elif self.choice(2):
            hunks = [Hunk([Span(self.ref(), 0, 1)], [])]
            entry, seen = self.option(self.entry), self.each(self.ref)
        return Change(file, kind == 2, hunks, self.each(self.ref), self.each(self.ref), entry, seen)

    def skip_grant(self) -> None:
        _key, _name, _kind_admin_and_vouch = self.id(), self.string(), self.take(3)

    def operation(self) -> Operation:
        if self.take(1) != b"\x01":
            raise FormatError("an operation has an unknown version")
        _repository, _author, _vouched = self.id(), self.id(), self.option(self.string)
        self.parents = self.each(self.id)
        stamp = self.number()
        _message, _labels = self.string(), self.each(lambda: (self.string(), self.string()))
        edits, publishes = [], []
        match body := self.choice(8):
            case 0:
                policy, _nonce = self.number(), self.number()
                if policy != 1:
                    raise FormatError(f"policy {policy} is unknown")
                self.skip_grant()
            case 1:
                self.skip_grant()
            case 2:
                self.id()
            case 3:
                _name, _cut, _frontier = self.string(), self.cut(), self.id()
            case 4:
                self.text()
            case 5 | 6:
                edits = self.each(self.edit)
            case _:
                publishes = self.each(self.id)
        self.end()
        self.hasher.update(self.data[self.hashed :])
        return Operation(self.hasher.digest(), self.parents, stamp, edits, body == 6, publishes)


def decode(encoded: bytes) -> Operation:
    """Signatures, grants and limits are admission's business, and are not checked."""
    return _OperationReader(encoded).operation()
