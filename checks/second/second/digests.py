"""From a set of operations to the four digests (docs/reduction.md)."""

import struct
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable
from itertools import groupby

from blake3 import blake3

from .operations import Blob, Change, Create, EditId, FormatError, Operation
from .track import Outcome, Track

CONTENT, NAME, DELETED_AND_EDITED, PATH_TAKEN = range(4)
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


def edit_bytes(id: EditId) -> bytes:
    return id.op + u32(id.place)


def edits_bytes(ids: set[EditId]) -> bytes:
    return u32(len(ids)) + b"".join(map(edit_bytes, sorted(ids)))


class File:
    """One reduced file: its name, leaves and open conflicts."""

    def __init__(self, id: EditId, content_track: Track, name_track: Track) -> None:
        content, name = Outcome(content_track), Outcome(name_track)
        [naming] = name.makers()
        self.id = id
        self.naming = name.edits[naming]
        self.lines = list(content.lines())
        self.conflicts: list[bytes] = []
        for kind, outcome in (CONTENT, content), (NAME, name):
            for slot, in_tree, waiting in outcome.contentions():
                self.open_conflict(kind, slot.edit, slot.number, in_tree, waiting)
        if self.naming.entry is None and (unseen := content.makers() - self.naming.seen):
            self.open_conflict(DELETED_AND_EDITED, naming, 0, {naming}, unseen)

    def open_conflict(
        self, kind: int, maker: EditId, number: int, in_tree: set[EditId], waiting: set[EditId]
    ) -> None:
        id = hashed(b"ogv1 id:", bytes([kind]), edit_bytes(self.id), edit_bytes(maker), u32(number))
        self.conflicts.append(id + edits_bytes(in_tree) + edits_bytes(waiting))

    def content_hash(self) -> bytes:
        hasher = blake3()
        for line in self.lines:
            if isinstance(line.value, Blob):
                return line.value.hash
            hasher.update(line.value)
        return hasher.digest()

    def stretches(self) -> bytes:
        runs = groupby(line.origin.op for line in self.lines)
        return b"".join(op + struct.pack("<Q", len(list(run))) for op, run in runs)


def reduce_files(ops: dict[bytes, Operation]) -> list[File]:
    published = {part for op in ops.values() for part in op.publishes}
    tracks: dict[EditId, tuple[Track, Track]] = {}
    for op in ops.values():
        if op.is_staged and op.id not in published:
            continue
        changes: dict[Track, dict[EditId, Change]] = defaultdict(dict)
        for place, edit in enumerate(op.edits):
            id = EditId(op.id, place)
            if isinstance(edit, Create):
                tracks[id] = Track(id, op.stamp, edit.content, None), Track(id, op.stamp, [], edit.entry)
            elif edit.file in tracks:
                changes[tracks[edit.file][edit.is_name]][id] = edit
        for track, its_changes in changes.items():
            track.add(op, its_changes)
    return [File(id, *pair) for id, pair in tracks.items()]


def award_paths(files: list[File]) -> list[tuple[bytes, int, File]]:
    """Returns the tree, and opens a conflict in each file that has a rival."""
    by_claim = sorted(files, key=lambda file: (file.naming.stamp, file.naming.id))
    claims = [(file.naming.entry, file) for file in by_claim if file.naming.entry is not None]
    best = {entry.path: file for entry, file in reversed(claims)}
    paths = sorted(best)
    tree = []
    for (path, mode), file in claims:
        at = bisect_left(paths, path + b"/")
        rival = best[paths[at] if at < len(paths) and paths[at].startswith(path + b"/") else path]
        if rival is file:
            tree.append((u32(len(path)) + path, mode, file))
        else:
            file.open_conflict(PATH_TAKEN, file.naming.id, 0, {rival.naming.id}, {file.naming.id})
    return tree


def digests(parents_first: Iterable[Operation]) -> dict[str, str | int]:
    ops: dict[bytes, Operation] = {}
    for op in parents_first:
        if not all(parent in ops for parent in op.parents):
            raise FormatError(f"operation {op.id.hex()} comes before one of its parents")
        ops.setdefault(op.id, op)
    files = reduce_files(ops)
    tree = award_paths(files)
    return {
        "operations": len(ops),
        "frontier": multiset_hash(ops),
        "tree": multiset_hash(
            hashed(b"ogv1 tr:", path, bytes([mode]), file.content_hash()) for path, mode, file in tree
        ),
        "attribution": multiset_hash(hashed(b"ogv1 at:", path, file.stretches()) for path, _, file in tree),
        "conflicts": multiset_hash(
            hashed(b"ogv1 cf:", edit_bytes(file.id), *sorted(file.conflicts))
            for file in files
            if file.conflicts
        ),
    }
