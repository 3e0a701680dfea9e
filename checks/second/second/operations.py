"""Operations as plain data (docs/formats.md), with only what reduction needs of them."""

from dataclasses import dataclass, field
from typing import NamedTuple

PLAIN, WAITS, LOOSE, ENTRY, YIELDS, DEFERS = range(6)
NOTE, PASSES = 3, 64
PUBLISH, VOID, WITHDRAW, RENEW = range(4)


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


class Credit(NamedTuple):
    first: int
    lines: Span


class Terms(NamedTuple):
    manner: int = PLAIN
    credits: tuple[Credit, ...] = ()
    after: tuple[EditId, ...] = ()
    passes: frozenset[int] = frozenset()


@dataclass(frozen=True)
class Create:
    entry: Entry
    content: list[Piece]
    terms: Terms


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
    seen_short: list[int]
    terms: Terms
    referenced: set[bytes]
    """The operations that its `Ref`s point to."""


class Held(NamedTuple):
    file: EditId
    is_name: bool
    edit: EditId


class Age(NamedTuple):
    stamp: int
    first: bytes


class Claim(NamedTuple):
    first: Age | None
    lists: list[Span]
    """Each is a run of edits."""


@dataclass
class Operation:
    format: int
    parents: list[bytes]
    stamp: int
    author: bytes
    id: bytes = b""
    edits: list[Create | Change] = field(default_factory=list)
    is_staged: bool = False
    publishes: list[bytes] = field(default_factory=list)
    holds: list[Held] = field(default_factory=list)
    is_claimable: bool = False
    """Whether it is a `Part` or a `Claim`."""
    claim: Claim | None = None
    is_change: bool = False
    """Whether it is a claim that lists nothing by itself, and so has no `claim`."""
    refuses: bytes | None = None
    step: tuple[bytes, int] | None = None


def split_lines(text: bytes) -> list[bytes]:
    *whole, last = text.split(b"\n")
    return [line + b"\n" for line in whole] + ([last] if last else [])
