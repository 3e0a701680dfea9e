"""From a set of operations to the four digests (docs/reduction.md)."""

import struct
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable
from itertools import groupby

from blake3 import blake3

from .operations import DEFERS, Age, Blob, Change, Create, EditId, FormatError, Operation
from .outcome import Outcome
from .standing import Standings
from .track import Edit, Track

CONTENT, NAME, DELETED_AND_EDITED, PATH_TAKEN, CHANGE = range(5)
TOP_BITS = int.from_bytes(b"\x00\x80" * 1024, "little")


def multiset_hash(members: Iterable[bytes]) -> str:
    """The 1,024 lanes lie side by side in one integer, and top bits are added apart so that none carries."""
    state = 0
    for member in members:
        lanes = int.from_bytes(blake3(member).digest(2048), "little")
        state = ((state & ~TOP_BITS) + (lanes & ~TOP_BITS)) ^ ((state ^ lanes) & TOP_BITS)
    return blake3(state.to_bytes(2048, "little")).hexdigest()


def hashed(*parts: bytes) -> bytes:
    return blake3(b"".join(parts)).digest()


def u32(number: int) -> bytes:
    return struct.pack("<I", number)


def u64(number: int) -> bytes:
    return struct.pack("<Q", number)


def edit_bytes(id: EditId) -> bytes:
    return id.op + u32(id.place)


def edits_bytes(ids: set[EditId]) -> bytes:
    return u32(len(ids)) + b"".join(map(edit_bytes, sorted(ids)))


def short_id(id: EditId) -> int:
    return (int.from_bytes(id.op[:8], "little") + id.place) % 2**64


class File:
    """One reduced file: its name, leaves and open conflicts."""

    def __init__(self, id: EditId, content_track: Track, name_track: Track) -> None:
        content, name = Outcome(content_track), Outcome(name_track)
        self.id, self.is_note = id, bool(name_track.note)
        self.naming = naming = next((name.edits[maker] for maker in name.makers()), None)
        self.lines = list(content.lines())
        self.conflicts: dict[bytes, tuple[set[EditId], set[EditId]]] = defaultdict(lambda: (set(), set()))
        for kind, outcome in (CONTENT, content), (NAME, name):
            for under, in_tree, waiting in outcome.contentions():
                if isinstance(under, Age):
                    self._join(
                        hashed(b"ogv1 id:", bytes([CHANGE]), u64(under.stamp), under.first), in_tree, waiting
                    )
                else:
                    self.open_conflict(kind, under.edit, under.number, in_tree, waiting)
        firm = (name.edits[id] for id in name.applied if name.edits[id].standing.is_firm)
        self.is_firm = naming is not None and any(edit is naming or naming.id in edit.keeps for edit in firm)
        self.waits = naming is not None and (
            (naming.manner == DEFERS or (naming.id == id and naming.standing.is_on_hold))
            and not any(naming.id in name.edits[applied].keeps for applied in name.applied)
        )
        self.is_firm &= not self.waits
        if naming and not naming.entry:
            seen = {id for id in content.edits if id in naming.seen or short_id(id) in naming.seen_short}
            if unseen := content.makers() - (content.with_needs(seen) if naming.format >= 3 else seen):
                self.open_conflict(DELETED_AND_EDITED, naming.id, 0, {naming.id}, unseen)
        if self.is_note:
            self.conflicts.clear()

    def open_conflict(
        self, kind: int, maker: EditId, number: int, in_tree: set[EditId], waiting: set[EditId]
    ) -> None:
        self._join(
            hashed(b"ogv1 id:", bytes([kind]), edit_bytes(self.id), edit_bytes(maker), u32(number)),
            in_tree,
            waiting,
        )

    def _join(self, id: bytes, in_tree: set[EditId], waiting: set[EditId]) -> None:
        self.conflicts[id][0].update(in_tree)
        self.conflicts[id][1].update(waiting)

    def conflicts_leaf(self) -> bytes:
        each = (id + b"".join(map(edits_bytes, self.conflicts[id])) for id in sorted(self.conflicts))
        return hashed(b"ogv1 cf:", edit_bytes(self.id), *each)

    def content_hash(self) -> bytes:
        hasher = blake3()
        for line in self.lines:
            if isinstance(line.value, Blob):
                return line.value.hash
            hasher.update(line.value)
            if not line.is_whole and line is not self.lines[-1]:
                first = next((it.value for it in self.lines if it.is_whole), b"")
                is_crlf = isinstance(first, bytes) and first.endswith(b"\r\n")
                hasher.update(b"\r\n" if is_crlf and not line.value.endswith(b"\r") else b"\n")
        return hasher.digest()

    def stretches(self) -> bytes:
        runs = groupby(line.origin.op for line in self.lines)
        return b"".join(op + u64(len(list(run))) for op, run in runs)


def reduce_files(ops: dict[bytes, Operation]) -> list[File]:
    published, standings = {part for op in ops.values() for part in op.publishes}, Standings(ops)
    tracks: dict[EditId, list[Track]] = {}
    for op in ops.values():
        if op.is_staged and op.id not in published:
            continue
        changes: dict[Track, dict[EditId, Change]] = defaultdict(dict)
        referenced: dict[EditId, set[bytes]] = defaultdict(set)
        for place, edit in enumerate(op.edits):
            id = EditId(op.id, place)
            if isinstance(edit, Create):
                tracks[id] = [Track(id, op, edit, is_name, standings) for is_name in (False, True)]
            elif edit.file in tracks:
                changes[tracks[edit.file][edit.is_name]][id] = edit
                referenced[edit.file] |= edit.referenced
        for track, its_changes in changes.items():
            track.add(op, its_changes, referenced[track.file])
    return [File(id, *pair) for id, pair in tracks.items()]


class Paths:
    """The best claim on each path that some files claim."""

    def __init__(self, namings: Iterable[Edit], are_firm: bool) -> None:
        def rank(naming: Edit) -> tuple[bool, int, int, EditId]:
            by_seconds = naming.format >= 3 and not are_firm
            return by_seconds, -(naming.stamp // 1000) if by_seconds else 0, naming.stamp, naming.id

        worst_first = sorted(namings, key=rank, reverse=True)
        self.best = {naming.entry.path: naming for naming in worst_first if naming.entry}
        self.ascending = sorted(self.best)

    def above(self, path: bytes) -> Edit | None:
        directories = (path[:at] for at, byte in enumerate(path) if byte == ord("/"))
        return next((self.best[directory] for directory in directories if directory in self.best), None)

    def below_or_at(self, path: bytes) -> Edit | None:
        at = bisect_left(self.ascending, path + b"/")
        below = [other for other in self.ascending[at : at + 1] if other.startswith(path + b"/")]
        return self.best.get(below[0] if below else path)


def heed_notes(files: list[File], ops: dict[bytes, Operation]) -> list[File]:
    """Returns the files that contend for paths, and opens a conflict in each that waits behind a note."""
    named = [
        (file, file.naming, file.naming.entry.path) for file in files if file.naming and file.naming.entry
    ]
    notes = sorted((it for it in named if it[0].is_note), key=lambda it: (it[1].stamp, it[0].id))
    contending = []
    for file, naming, path in (it for it in named if not it[0].is_note):
        op = ops[naming.id.op]
        for note, left_by, directory in notes:
            is_one_change = (op.author, op.stamp) == (ops[left_by.id.op].author, left_by.stamp)
            passes = is_one_change or short_id(note.id) in op.edits[naming.id.place].terms.passes
            if path.startswith(directory + b"/") and not passes:
                file.open_conflict(PATH_TAKEN, naming.id, 0, {left_by.id}, {naming.id})
                break
        else:
            contending.append(file)
    return contending


def award_paths(files: list[File]) -> list[tuple[bytes, int, File]]:
    """Returns the tree, and opens a conflict in each file that has a rival."""
    firm, others = (
        Paths((it.naming for it in files if it.naming and it.is_firm == side and not it.waits), side)
        for side in (True, False)
    )
    tree = []
    for file in files:
        if file.naming and file.naming.entry:
            path, mode = file.naming.entry
            winner = (
                (None if file.is_firm else firm.above(path))
                or (others.above(path) if file.waits else None)
                or firm.below_or_at(path)
                or others.below_or_at(path)
            )
            if winner and winner is not file.naming:
                file.open_conflict(PATH_TAKEN, file.naming.id, 0, {winner.id}, {file.naming.id})
            elif file.waits:
                file.open_conflict(PATH_TAKEN, file.naming.id, 0, set(), {file.naming.id})
            else:
                tree.append((u32(len(path)) + path, mode, file))
    return tree


def digests(parents_first: Iterable[Operation]) -> dict[str, str | int]:
    ops: dict[bytes, Operation] = {}
    for op in parents_first:
        if not all(parent in ops for parent in op.parents):
            raise FormatError(f"operation {op.id.hex()} comes before one of its parents")
        ops.setdefault(op.id, op)
    files = reduce_files(ops)
    tree = award_paths(heed_notes(files, ops))
    return {
        "operations": len(ops),
        "frontier": multiset_hash(ops),
        "tree": multiset_hash(
            hashed(b"ogv1 tr:", path, bytes([mode]), file.content_hash()) for path, mode, file in tree
        ),
        "attribution": multiset_hash(hashed(b"ogv1 at:", path, file.stretches()) for path, _, file in tree),
        "conflicts": multiset_hash(file.conflicts_leaf() for file in files if file.conflicts),
    }
