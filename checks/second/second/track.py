"""Reduces one track of one file (docs/reduction.md), as literally as it can."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple

from .operations import Blob, Change, EditId, Entry, Hunk, Operation, Piece, Span, split_lines

COPY_BYTES = 8_388_608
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


class Gap(NamedTuple):
    before: Line | None
    after: Line | None


@dataclass
class Edit:
    id: EditId
    stamp: int
    depth: int
    slots: list[Slot]
    is_malformed: bool = False
    entry: Entry | None = None
    seen: frozenset[EditId] = frozenset()
    settles: frozenset[EditId] = frozenset()
    needs: frozenset[EditId] = frozenset()
    lines: list[Line] = field(default_factory=list)
    gaps: list[Gap] = field(default_factory=list)
    hunks: list[tuple[tuple[Slot, ...], tuple[bytes | Blob, ...]]] = field(default_factory=list)

    def change(self) -> object:
        """Equal for two edits that make the same change."""
        return self.settles, tuple(self.hunks), self.entry

    def made(self) -> list[Slot]:
        return [Slot(False, self.id, number) for number in range(len(self.gaps))]

    def put(self, before: Line | None, lines: list[Line], after: Line | None) -> None:
        self.lines += lines
        self.gaps += [Gap(*pair) for pair in pairwise([before, *lines, after])]


class Malformed(Exception):
    """Carries the number of the rule that the edit breaks."""


def require(holds: bool, rule: int) -> None:
    if not holds:
        raise Malformed(rule)


def written(piece: bytes | Blob, origin: EditId) -> list[Line]:
    return [Line(piece, origin)] if isinstance(piece, Blob) else [Line(x, origin) for x in split_lines(piece)]


def may_follow(first: Line | None, second: Line | None) -> bool:
    if first is None or second is None:
        return True
    return isinstance(first.value, bytes) and first.value.endswith(b"\n") and isinstance(second.value, bytes)


class Track:
    """A track's edits. They must be added parents first."""

    def __init__(self, file: EditId, stamp: int, content: list[Piece], entry: Entry | None) -> None:
        create = Edit(file, stamp, 0, [right_to_apply(file)], entry=entry)
        lines = [line for piece in content if not isinstance(piece, Span) for line in written(piece, file)]
        create.put(None, lines, None)
        self.file = file
        self.edits = {file: create}
        self.depths = {file.op: 0}

    def add(self, op: Operation, changes: dict[EditId, Change]) -> None:
        """Takes all of one operation's edits on this track."""
        depth = self.depths[op.id] = 1 + max(self.depths.get(parent, 0) for parent in op.parents)
        allowance = COPY_BYTES // max(1, sum(1 for change in changes.values() if change.hunks))
        for id, change in changes.items():
            edit = Edit(id, op.stamp, depth, [right_to_apply(id)])
            try:
                self._fill(edit, change, allowance)
            except Malformed:
                edit = Edit(id, op.stamp, depth, [right_to_apply(id)], is_malformed=True)
            self.edits[id] = edit

    def _fill(self, edit: Edit, change: Change, allowance: int) -> None:
        edit.entry, edit.seen, edit.settles = change.entry, frozenset(change.seen), frozenset(change.settles)
        require(all(settled in self.edits for settled in change.settles), 1)
        require(self.file not in change.settles, 5)
        for hunk in change.hunks:
            self._fill_hunk(edit, hunk)
        spent = [gap for gaps, _ in edit.hunks for gap in gaps]
        edit.needs = frozenset([gap.edit for gap in spent] + [self._sound(kept).id for kept in change.keeps])
        edit.slots += spent + [right_to_apply(settled) for settled in change.settles]
        require(len(set(edit.slots)) == len(edit.slots), 5)
        copies = (line.value for line in edit.lines if line.origin != edit.id)
        require(sum(len(value) for value in copies if isinstance(value, bytes)) <= allowance, 8)

    def _fill_hunk(self, edit: Edit, hunk: Hunk) -> None:
        spent: list[Slot] = []
        for maker, start, length in hunk.spends:
            require(start + length <= len(self._sound(maker).gaps), 3)
            spent += [Slot(False, maker, number) for number in range(start, start + length)]
        require(bool(spent), 3)
        run = [self.edits[slot.edit].gaps[slot.number] for slot in spent]
        require(
            all(first.after is not None and first.after is second.before for first, second in pairwise(run)),
            4,
        )
        lines: list[Line] = []
        for piece in hunk.pieces:
            lines += self._copy(piece) if isinstance(piece, Span) else written(piece, edit.id)
        require(all(may_follow(*pair) for pair in pairwise([run[0].before, *lines, run[-1].after])), 7)
        edit.put(run[0].before, lines, run[-1].after)
        edit.hunks.append((tuple(spent), tuple(line.value for line in lines)))

    def _copy(self, span: Span) -> list[Line]:
        lines = self._sound(span.edit).lines[span.start : span.start + span.length]
        require(len(lines) == span.length and all(line.origin == span.edit for line in lines), 6)
        return [Line(line.value, line.origin) for line in lines]

    def _sound(self, id: EditId) -> Edit:
        require(id in self.edits, 1)
        require(not self.edits[id].is_malformed, 2)
        return self.edits[id]


class Contention(NamedTuple):
    slot: Slot
    in_tree: set[EditId]
    waiting: set[EditId]


class Outcome:
    """What the rule makes of a track."""

    def __init__(self, track: Track) -> None:
        self.edits = track.edits
        self.applied: set[EditId] = set()
        self.spender: dict[Slot, EditId] = {}
        well_formed = (edit for edit in self.edits.values() if not edit.is_malformed)
        for edit in sorted(well_formed, key=lambda e: (-e.depth, not e.settles, e.stamp, e.id)):
            self._try(edit.id)
        made = (slot for id in self.applied for slot in self.edits[id].made())
        self.live = {slot for slot in made if slot not in self.spender}

    def _try(self, first: EditId) -> None:
        taken: set[EditId] = set()
        spends: dict[Slot, EditId] = {}
        todo = [first]
        while todo:
            id = todo.pop()
            if id in self.applied or id in taken:
                continue
            taken.add(id)
            for slot in self.edits[id].slots:
                if slot in self.spender or slot in spends:
                    return
                spends[slot] = id
            todo += self.edits[id].needs
        self.applied |= taken
        self.spender |= spends

    def makers(self) -> set[EditId]:
        return {slot.edit for slot in self.live}

    def lines(self) -> Iterator[Line]:
        following = dict(self.edits[slot.edit].gaps[slot.number] for slot in self.live)
        line = following[None]
        while line is not None:
            yield line
            line = following[line]

    def contentions(self) -> Iterator[Contention]:
        applied = (self.edits[id] for id in self.applied)
        standing = {edit.change() for edit in applied if self.live.issuperset(edit.made())}
        filed: dict[EditId, Slot] = {}
        waiting: dict[Slot, set[EditId]] = defaultdict(set)
        for edit in self.edits.values():  # Parents first, so what it needs is filed already.
            if edit.id not in self.applied:
                filed[edit.id] = self._file(edit, filed)
                if self._is_open(edit, standing):
                    waiting[filed[edit.id]].add(edit.id)
        for slot, ids in waiting.items():
            slots = [slot, *(own for id in ids for own in self.edits[id].slots)]
            yield Contention(slot, {self.spender[each] for each in slots if each in self.spender}, ids)

    def _file(self, edit: Edit, filed: dict[EditId, Slot]) -> Slot:
        if lost := [slot for slot in edit.slots if slot in self.spender]:
            return min(lost)
        if held := edit.needs - self.applied:
            return filed[min(held)]
        return right_to_apply(edit.id)

    def _is_open(self, edit: Edit, standing: set[object]) -> bool:
        if right_to_apply(edit.id) in self.spender:
            return False
        if edit.is_malformed:
            return True
        if not edit.hunks:
            return not edit.settles.isdisjoint(self.applied)
        return edit.change() not in standing
