"""Decodes operations of both formats, and computes their ids (docs/formats.md)."""

from collections.abc import Callable
from typing import TypeVar

from blake3 import blake3

from .operations import (
    PASSES,
    Age,
    Blob,
    Change,
    Claim,
    Create,
    Credit,
    EditId,
    Entry,
    FormatError,
    Held,
    Hunk,
    Operation,
    Piece,
    Span,
    Terms,
    split_lines,
)

T = TypeVar("T")
SIGNATURE_BYTES, SEED_BYTES, SALT_BYTES = 64, 16, 32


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
    """Hashes as it reads, with each text replaced by what stands for it in the id."""

    def __init__(self, encoded: bytes) -> None:
        super().__init__(encoded[:-SIGNATURE_BYTES])
        [self.format] = self.take(1)
        if self.format not in (1, 2, 3):
            raise FormatError(f"format {self.format} is unknown")
        self.parents: list[bytes] = []
        self.referenced: set[bytes] = set()
        self.hasher, self.hashed = blake3(), 0
        # If there is a salted line, the seed is the last thing before the signature.
        self.salts, self.salted = blake3(b"ogv2 sl:" + self.data[-SEED_BYTES:]), 0

    def replaced(self, stand_in: Callable[[bytes], bytes]) -> bytes:
        self.hasher.update(self.data[self.hashed : self.at])
        self.hasher.update(stand_in(value := self.string()))
        self.hashed = self.at
        return value

    def salted_hash(self, line: bytes) -> bytes:
        self.salted += 1
        return blake3(line, key=self.salts.digest(SALT_BYTES, seek=SALT_BYTES * (self.salted - 1))).digest()

    def sealed(self, lines: list[bytes], finished: bool) -> bytes:
        each = b"".join(len(line).to_bytes(4, "little") + self.salted_hash(line) for line in lines)
        return varint(len(lines)) + bytes([finished, 32]) + (blake3(each).digest() if lines else bytes(32))

    def text(self) -> bytes:
        if self.format == 1:
            return self.replaced(
                lambda text: varint(len(split_lines(text))) + b"\x20" + blake3(text).digest()
            )
        return self.replaced(lambda text: self.sealed(split_lines(text), text.endswith(b"\n")))

    def one_line(self) -> bytes:
        return self.replaced(lambda text: self.sealed([text], False))

    def ref(self) -> EditId:
        self.referenced.add(op := self.parents[self.choice(len(self.parents))])
        return EditId(op, self.number())

    def edit_id(self) -> EditId:
        return EditId(self.id(), self.number())

    def span(self) -> Span:
        return Span(self.ref(), self.number(), self.number())

    def entry(self) -> Entry:
        return Entry(self.string(), self.choice(4 if self.format >= 3 else 3))

    def piece(self) -> Piece:
        match self.choice(3):
            case 0:
                return self.text()
            case 1:
                return self.span()
            case _:
                size = self.number()
                hash = (
                    self.id()
                    if self.format == 1
                    else self.replaced(lambda it: b"\x20" + self.salted_hash(it))
                )
                self.each(self.id)
                return Blob(size, hash)

    def hunk(self) -> Hunk:
        return Hunk(self.each(self.span), self.each(self.piece))

    def credit(self) -> Credit:
        credit = Credit(self.number(), self.span())
        _author, _vouched, _stamp = self.id(), self.option(self.string), self.number()
        return credit

    def terms(self) -> Terms:
        if self.format == 1:
            return Terms()
        head, after, credits = self.number(), tuple(self.each(self.ref)), tuple(self.each(self.credit))
        has_passes = self.format >= 3 and head >= PASSES
        manner = Reader(varint(head - PASSES * has_passes)).choice(6 if self.format >= 3 else 3)
        passes = self.each(lambda: int.from_bytes(self.take(8), "little")) if has_passes else []
        return Terms(manner, credits, after, frozenset(passes))

    def edit(self) -> Create | Change:
        kind, self.referenced = self.choice(3), set()
        if kind == 0:
            return Create(self.entry(), [self.piece()] if self.choice(2) else [], self.terms())
        file, hunks, entry, seen, short = self.ref(), [], None, [], []
        if kind == 1:
            hunks = self.each(self.hunk)
        elif self.choice(2):
            hunks = [Hunk([Span(self.ref(), 0, 1)], [])]
            entry, seen = self.option(self.entry), self.each(self.ref)
            short = self.each(lambda: int.from_bytes(self.take(8), "little")) if self.format >= 2 else []
        settles, keeps = self.each(self.ref), self.each(self.ref)
        return Change(
            file, kind == 2, hunks, settles, keeps, entry, seen, short, self.terms(), self.referenced
        )

    def skip_grant(self) -> None:
        _key, _name, _kind_admin_and_vouch = self.id(), self.string(), self.take(3)

    def skip_merge(self) -> None:
        _name, _works, _parts = self.string(), self.each(self.id), self.each(self.id)
        _made = self.each(lambda: (self.edit_id(), self.edit_id()))

    def skip_anchor(self) -> None:
        def origin() -> tuple[EditId, int]:
            return self.edit_id(), self.number()

        for _row in range(self.number()):
            _above, _removes = self.option(origin), self.each(lambda: (origin(), self.number()))
            _below = self.option(origin)
        _was, _holds, _seen = self.option(self.entry), self.option(self.id), self.cut()

    def skip_branch(self) -> None:
        """Its edits enter the id, and no file."""
        _name, _number = self.string(), self.number()
        match self.choice(4):
            case 0:
                _tag, _edits, _anchors = (
                    self.option(self.id),
                    self.each(self.edit),
                    self.each(self.skip_anchor),
                )
            case 1:
                _works = self.each(self.id)
            case 2:
                _state, _approves = self.id(), self.take(1)
            case _:
                _test, _states, _cut, _passed = self.string(), self.each(self.id), self.cut(), self.take(1)

    def skip_rule(self) -> None:
        _paths, _approvals, _reviewers = self.each(self.string), self.number(), self.each(self.id)
        _tests, _testers, _replaces = self.each(self.string), self.each(self.id), self.each(self.id)

    def is_change(self) -> bool:
        """Reads a claim's driver."""
        driver = self.choice(2 if self.format == 2 else 4)
        if driver == 2 and self.choice(3) == 2:
            _merges, _tests = self.each(self.skip_merge), self.each(self.id)
        elif driver == 2:
            _pathless = self.each(self.edit_id)
            _deletes = self.each(lambda: (self.edit_id(), self.each(lambda: self.take(8))))
        if driver == 3:
            _change, _author, _withdraws_and_cluster = self.id(), self.id(), self.take(9)
            _driver_and_witnesses, _nonce = [self.number() for _ in range(3)], self.number()
        return driver == 2

    def claim(self, op: Operation) -> None:
        first, op.is_change = self.option(lambda: Age(self.number(), self.id())), self.is_change()
        op.edits, op.is_claimable = self.each(self.edit), True
        claim = Claim(first, self.each(lambda: Span(self.edit_id(), 0, self.number())))
        op.claim = None if op.is_change else claim
        _moves = self.each(lambda: (self.string(), self.string()))
        _read = self.option(lambda: (self.cut(), self.each(self.string)))

    def body(self, op: Operation) -> None:
        match body := self.choice({1: 8, 2: 14, 3: 17}[self.format]):
            case 0:
                policy, _nonce = self.number(), self.number()
                if policy != 1:
                    raise FormatError(f"policy {policy} is unknown")
                self.skip_grant()
                _level = self.take(self.format >= 2)
            case 1:
                self.skip_grant()
            case 2:
                self.id()
            case 3:
                _name, _cut, _frontier = self.string(), self.cut(), self.id()
            case 4:
                _chunk = self.text() if self.format == 1 else self.one_line()
            case 5 | 6 | 10:
                op.edits, op.is_staged, op.is_claimable = self.each(self.edit), body == 6, body == 10
            case 7:
                op.publishes = self.each(self.id)
            case 8:
                _level_and_admits_format_1 = self.take(2)
            case 9:
                op.holds = self.each(lambda: Held(self.edit_id(), self.choice(2) == 1, self.edit_id()))
            case 11:
                self.claim(op)
            case 12:
                op.step = self.id(), self.choice(4)
            case 14:
                op.refuses, _seat = self.id(), self.number()
            case 15:
                self.skip_branch()
            case 16:
                self.skip_rule()
            case _:
                self.skip_grant()
                _limits = self.option(lambda: self.each(self.string)), self.option(self.number), self.take(1)

    def operation(self) -> Operation:
        _repository, author, _vouched = self.id(), self.id(), self.option(self.string)
        self.parents = self.each(self.id)
        _rests_on = self.cut() if self.format >= 2 else {}
        op = Operation(self.format, self.parents, self.number(), author)
        message, label = (self.string, self.string) if self.format == 1 else (self.text, self.one_line)
        _message, _labels = message(), self.each(lambda: (label(), label()))
        self.body(op)
        op.id = self.hasher.update(self.data[self.hashed : self.at]).digest()
        self.take(SEED_BYTES if self.salted else 0)
        self.end()
        return op


def decode(encoded: bytes) -> Operation:
    """Signatures, grants and limits are admission's business, and are not checked."""
    return _OperationReader(encoded).operation()
