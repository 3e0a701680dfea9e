"""The edits of one track of one file: their lines, gaps, slots and depths (docs/reduction.md)."""

from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple

from .operations import (
    ENTRY,
    NOTE,
    PLAIN,
    Blob,
    Change,
    Create,
    Credit,
    EditId,
    Entry,
    Hunk,
    Operation,
    Span,
    split_lines,
)
from .standing import Standing, Standings

COPY_BYTES = {1: 8_388_608, 2: 67_108_864, 3: 67_108_864}
RIGHT_NUMBER = 4_294_967_295


class Slot(NamedTuple):
    """The fields are in the order by which slots compare."""

    is_right: bool
    edit: EditId
    number: int


def right_to_apply(edit: EditId) -> Slot:
    return Slot(True, edit, RIGHT_NUMBER)


@dataclass(frozen=True, eq=False)
class Line:
    """Compares by identity: a copy is another line than its original."""

    value: bytes | Blob
    origin: EditId
    is_copy: bool = False

    @property
    def is_text(self) -> bool:
        return isinstance(self.value, bytes)

    @property
    def is_whole(self) -> bool:
        return isinstance(self.value, bytes) and self.value.endswith(b"\n")


class Hanging(NamedTuple):
    """How a hunk's lines hang on another line, or on the end of the file."""

    on: Line | None
    is_after: bool
    lines: list[Line]


class Gap(NamedTuple):
    before: Line | None
    after: Line | None


@dataclass
class Edit:
    id: EditId
    format: int
    stamp: int
    depth: int
    standing: Standing
    slots: list[Slot]
    turn: int
    is_malformed: bool = False
    manner: int = PLAIN
    is_on_entry: bool = False
    entry: Entry | None = None
    seen: frozenset[EditId] = frozenset()
    seen_short: frozenset[int] = frozenset()
    settles: frozenset[EditId] = frozenset()
    keeps: frozenset[EditId] = frozenset()
    needs: frozenset[EditId] = frozenset()
    lines: list[Line] = field(default_factory=list)
    gaps: dict[int, Gap] = field(default_factory=dict)
    hangings: list[Hanging] = field(default_factory=list)
    hunks: list[tuple[tuple[Slot, ...], tuple[bytes | Blob, ...]]] = field(default_factory=list)

    @property
    def is_entry(self) -> bool:
        return self.manner == ENTRY

    def change(self) -> object:
        """Equal for two edits that make the same change."""
        return self.settles, tuple(self.hunks), self.entry

    def made(self) -> list[Slot]:
        return [Slot(False, self.id, number) for number in self.gaps]

    def put(self, run: list[Gap], lines: list[Line]) -> None:
        """Adds a hunk that names this run of gaps."""
        row = [None if self.is_entry else run[0].before, *lines, run[-1].after]
        require(all(a.is_text and b.is_text for a, b in pairwise(row) if a and b), 7)
        strict = row if self.format < 3 and len(run) == 1 and lines else row[1:]
        require(all(a.is_whole for a, b in pairwise(strict) if a and b), 7)
        gaps = [Gap(*pair) for pair in pairwise(row[:-1] if self.is_entry else row)]
        self.gaps.update(enumerate(gaps, len(self.lines) + len(self.hangings)))
        self.lines += lines
        self.hangings.append(Hanging(run[0].after, len(run) > 1, lines))


class Malformed(Exception):
    """Carries the number of the rule that the edit breaks."""


def require(holds: bool, rule: int) -> None:
    if not holds:
        raise Malformed(rule)


def written(piece: bytes | Blob, edit: EditId, first: int, credits: tuple[Credit, ...]) -> list[Line]:
    """`first` is the number, in its edit, of the piece's first line."""

    def origin(number: int) -> EditId:
        covering = (it.lines.edit for it in credits if it.first <= number < it.first + it.lines.length)
        return next(covering, edit)

    values: list[bytes | Blob] = [piece] if isinstance(piece, Blob) else [*split_lines(piece)]
    return [Line(value, origin(number)) for number, value in enumerate(values, first)]


class Track:
    """A track's edits. They must be added parents first."""

    def __init__(
        self, file: EditId, op: Operation, create: Create, is_name: bool, standings: Standings
    ) -> None:
        self.file, self.is_name, self.standings = file, is_name, standings
        self.note = create.entry if create.entry.mode == NOTE else None
        edit = self._blank(op, file, 0)
        edit.entry = create.entry if is_name else None
        pieces = (piece for piece in create.content if not is_name and not isinstance(piece, Span))
        lines = [line for piece in pieces for line in written(piece, file, 0, create.terms.credits)]
        edit.put([Gap(None, None)], lines)
        self.edits = {file: edit}
        self.lent = {file.op: edit}
        """An edit of each operation that has any here."""

    def _blank(self, op: Operation, id: EditId, depth: int) -> Edit:
        standing, turn = self.standings.of(op, id), min(op.stamp, 2**63)
        return Edit(id, op.format, op.stamp, depth, standing, [right_to_apply(id)], turn)

    def _depth(self, op: Operation, referenced: set[bytes]) -> int:
        def lends(lender: Edit) -> int:
            is_level = op.format >= 2 and not self.is_name and lender.stamp // 1000 == op.stamp // 1000
            return lender.depth + (not is_level)

        lenders = op.parents if op.format == 1 else referenced
        return max(lends(self.lent[lender]) for lender in lenders if lender in self.lent)

    def add(self, op: Operation, changes: dict[EditId, Change], referenced: set[bytes]) -> None:
        """Takes all of one operation's edits on this track, and what its edits on either track refer to."""
        depth = self._depth(op, referenced)
        allowance = COPY_BYTES[op.format] // max(1, sum(1 for change in changes.values() if change.hunks))
        for id, change in changes.items():
            edit = self._blank(op, id, depth)
            try:
                self._fill(edit, change, allowance)
            except Malformed:
                edit = self._blank(op, id, depth)
                edit.is_malformed = True
            self.edits[id] = self.lent[op.id] = edit

    def _fill(self, edit: Edit, change: Change, allowance: int) -> None:
        edit.entry, edit.seen, edit.seen_short = (
            change.entry,
            frozenset(change.seen),
            frozenset(change.seen_short),
        )
        if self.note:
            require(self.is_name and edit.standing.is_claimed and change.entry in (None, self.note), 11)
        else:
            require(not change.entry or change.entry.mode != NOTE, 11)
        edit.settles, edit.keeps = frozenset(change.settles), frozenset(change.keeps)
        require(all(settled in self.edits for settled in change.settles), 1)
        require(edit.format >= 2 or self.file not in change.settles, 9)
        settles_claimed = any(self.edits[settled].standing.is_claimed for settled in change.settles)
        require(edit.standing.is_claimed or not settles_claimed, 10)
        edit.manner = change.terms.manner
        for hunk in change.hunks:
            self._fill_hunk(edit, hunk, change.terms.credits)
        named = [gap for gaps, _ in edit.hunks for gap in gaps]
        earlier = [self.edits[gap.edit] for gap in named]
        edit.is_on_entry = edit.is_entry or any(maker.is_on_entry for maker in earlier)
        if edit.format >= 3 and any(len(gaps) == 1 for gaps, _ in edit.hunks):
            earlier += [self.edits[id] for id in change.terms.after if id in self.edits]
        edit.turn = max([edit.turn, *(it.turn + 1 for it in earlier)])
        spent, makers = ([], [self.file]) if edit.is_entry else (named, [gap.edit for gap in named])
        edit.needs = frozenset(makers + [self._sound(kept).id for kept in change.keeps])
        edit.slots += spent + [right_to_apply(settled) for settled in change.settles]
        require(len(set(edit.slots)) == len(edit.slots), 5)
        copies = (line.value for line in edit.lines if line.is_copy)
        require(sum(len(value) for value in copies if isinstance(value, bytes)) <= allowance, 8)

    def _fill_hunk(self, edit: Edit, hunk: Hunk, credits: tuple[Credit, ...]) -> None:
        spent: list[Slot] = []
        for maker, start, length in hunk.spends:
            require(all(number in self._sound(maker).gaps for number in range(start, start + length)), 3)
            spent += [Slot(False, maker, number) for number in range(start, start + length)]
        require(bool(spent), 3)
        run = [self.edits[slot.edit].gaps[slot.number] for slot in spent]
        require(all(self._may_be_in_a_row(edit, *pair) for pair in pairwise(spent)), 4)
        lines: list[Line] = []
        for piece in hunk.pieces:
            lines += (
                self._copy(piece)
                if isinstance(piece, Span)
                else written(piece, edit.id, len(edit.lines) + len(lines), credits)
            )
        require(not edit.is_entry or lines[-1].is_whole, 7)
        edit.put(run, lines)
        edit.hunks.append((tuple(spent), tuple(line.value for line in lines)))

    def _may_be_in_a_row(self, edit: Edit, *slots: Slot) -> bool:
        first, second = (self.edits[slot.edit].gaps[slot.number] for slot in slots)
        if first.after is None or first.after is second.before:
            return first.after is not None
        may_be_apart = edit.format >= 3 or any(self.edits[slot.edit].is_on_entry for slot in slots)
        return may_be_apart and all(line.is_text for line in (first.after, second.before) if line)

    def _copy(self, span: Span) -> list[Line]:
        lines = self._sound(span.edit).lines[span.start : span.start + span.length]
        require(len(lines) == span.length and not any(line.is_copy for line in lines), 6)
        return [Line(line.value, line.origin, is_copy=True) for line in lines]

    def _sound(self, id: EditId) -> Edit:
        require(id in self.edits, 1)
        require(not self.edits[id].is_malformed, 2)
        return self.edits[id]
