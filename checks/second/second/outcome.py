"""What the rule makes of one track (docs/reduction.md), as literally as it can be written."""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from .operations import YIELDS, Age, Blob, EditId
from .track import Edit, Line, Slot, Track, right_to_apply


class Contention(NamedTuple):
    under: Slot | Age
    in_tree: set[EditId]
    waiting: set[EditId]


class Outcome:
    def __init__(self, track: Track) -> None:
        self.file, self.edits = track.file, track.edits
        self.applied: set[EditId] = set()
        self.spender: dict[Slot, EditId] = {}

        def rank(edit: Edit) -> tuple[bool, bool, int, bool, int, int, EditId]:
            goes_first = bool(edit.settles) and (edit.format == 1 or track.is_name)
            return (
                edit.id != track.file,
                not edit.standing.is_claimed,
                -edit.depth,
                not goes_first,
                -(edit.stamp // 1000) if edit.format >= 3 else 0,
                edit.stamp,
                edit.id,
            )

        well_formed = (edit for edit in self.edits.values() if not edit.is_malformed)
        for edit in sorted(well_formed, key=rank):
            if edit.id == track.file or not edit.standing.is_on_hold:
                self._try(edit.id)
        made = (slot for id in self.applied for slot in self.edits[id].made())
        self.live = {slot for slot in made if slot not in self.spender}
        blobs = {gap for gap in self.live if (line := self._after(gap)) and isinstance(line.value, Blob)}
        if blobs:
            self.live = blobs | {gap for gap in self.live if self._after(gap) is None}
            self._hold_covered()

    def _hold_covered(self) -> None:
        while True:
            staying = self.makers().union(*(self.edits[id].needs for id in self.applied))
            going = {id for id in self.applied - staying if self.edits[id].hunks}
            if not going:
                return
            self.applied -= going
            self.spender = {slot: id for slot, id in self.spender.items() if id not in going}

    def _try(self, first: EditId) -> None:
        taken: set[EditId] = set()
        spends: dict[Slot, EditId] = {}
        todo = [first]
        while todo:
            id = todo.pop()
            if id in self.applied or id in taken:
                continue
            if self.edits[id].standing.is_barred:
                return
            taken.add(id)
            for slot in self.edits[id].slots:
                if slot in self.spender or slot in spends:
                    return
                spends[slot] = id
            todo += self.edits[id].needs
        self.applied |= taken
        self.spender |= spends

    def with_needs(self, ids: set[EditId]) -> set[EditId]:
        found = set(ids)
        for edit in reversed(self.edits.values()):
            if edit.id in found:
                found |= edit.needs
        return found

    def makers(self) -> set[EditId]:
        return {slot.edit for slot in self.live}

    def _after(self, gap: Slot) -> Line | None:
        return self.edits[gap.edit].gaps[gap.number].after

    def lines(self) -> list[Line]:
        live = {self._after(gap) for gap in self.live}
        return [line for line in self._all_lines() if line in live]

    def _all_lines(self) -> Iterator[Line]:
        """Of every edit, applied or not, in their order."""
        hanging: dict[tuple[Line | None, bool], list[Line]] = defaultdict(list)
        for side in (False, True):
            for edit in sorted(self.edits.values(), key=lambda it: (-it.turn if side else it.turn, it.id)):
                for on, is_after, lines in edit.hangings:
                    hanging[on, side] += lines if is_after == side else []
        todo = [(line, False) for line in reversed(hanging[None, False])]
        while todo:
            line, is_opened = todo.pop()
            if is_opened:
                yield line
            else:
                before, after = (
                    [(it, False) for it in hanging.get((line, side), [])] for side in (False, True)
                )
                todo += reversed([*before, (line, True), *after])

    def contentions(self) -> Iterator[Contention]:
        applied = (self.edits[id] for id in self.applied)
        twins = {edit.change(): edit for edit in applied if edit.hunks and not edit.is_entry}
        filed: dict[EditId, Slot | Age] = {}
        waiting: dict[Slot | Age, set[EditId]] = defaultdict(set)
        for edit in self.edits.values():  # Parents first, so what it needs is filed already.
            if edit.id not in self.applied:
                filed[edit.id] = self._file(edit, filed)
                if right_to_apply(edit.id) not in self.spender and not self._is_quiet(edit, twins):
                    waiting[filed[edit.id]].add(edit.id)
        for under, ids in waiting.items():
            slots = [own for id in ids for own in self.edits[id].slots] + (
                [under] if isinstance(under, Slot) else []
            )
            yield Contention(under, {self.spender[each] for each in slots if each in self.spender}, ids)

    def _file(self, edit: Edit, filed: dict[EditId, Slot | Age]) -> Slot | Age:
        if edit.standing.change:
            return edit.standing.change
        if lost := [slot for slot in edit.slots if slot in self.spender]:
            return min(lost)
        if held := edit.needs - self.applied:
            return filed[min(held)]
        return right_to_apply(edit.id)

    def _is_quiet(self, edit: Edit, twins: dict[object, Edit]) -> bool:
        if edit.standing.is_withdrawn:
            return True
        if edit.is_malformed or edit.id == self.file:
            return False
        if edit.manner == YIELDS:
            return True
        if not edit.hunks:
            return not self._is_overruled(edit)
        if not (twin := twins.get(edit.change())):
            return False
        if edit.format >= 2:
            return bool(edit.settles)
        return self.live.issuperset(twin.made()) and (bool(edit.settles) or twin.format == 1)

    def _is_overruled(self, drop: Edit) -> bool:
        if not drop.settles.isdisjoint(self.applied):
            return True
        settlers = (self.spender.get(right_to_apply(settled)) for settled in drop.settles)
        is_taken = any(settler and self.edits[settler].hunks for settler in settlers)
        return drop.format >= 2 and drop.keeps <= self.applied and is_taken
