"""Which edits are kept out of the tree, and the changes that they belong to (docs/reduction.md)."""

from collections import defaultdict
from typing import NamedTuple

from .operations import LOOSE, PUBLISH, RENEW, WAITS, WITHDRAW, Age, Create, EditId, Held, Operation


class Standing(NamedTuple):
    is_barred: bool = False
    is_claimed: bool = False
    is_withdrawn: bool = False
    change: Age | None = None
    is_on_hold: bool = False

    @property
    def is_firm(self) -> bool:
        return self.is_claimed and not self.is_barred


class Attempt(NamedTuple):
    age: Age
    is_published: bool
    is_withdrawn: bool


class Standings:
    """What the holds, claims and steps of a set say."""

    def __init__(self, ops: dict[bytes, Operation]) -> None:
        self.barred = {held for op in ops.values() for held in op.holds if op.format == 2}
        self.on_hold = {held for op in ops.values() for held in op.holds if op.format >= 3}
        steps: dict[bytes, set[int]] = defaultdict(set)
        for claim, step in (op.step for op in ops.values() if op.step):
            steps[claim] |= {step} - {RENEW}
        self.attempts: dict[EditId, list[Attempt]] = defaultdict(list)
        for op in ops.values():
            if op.claim:
                age, own = op.claim.first or Age(op.stamp, op.id), steps[op.id]
                attempt = Attempt(age, own == {PUBLISH}, WITHDRAW in own and PUBLISH not in own)
                runs = [
                    (EditId(op.id, 0), len(op.edits)),
                    *((run.edit, run.length) for run in op.claim.lists),
                ]
                for (lister, start), count in runs:
                    for place in range(start, min(start + count, len(ops[lister].edits))):
                        self.attempts[EditId(lister, place)].append(attempt)

    def of(self, op: Operation, id: EditId) -> Standing:
        edit = op.edits[id.place]
        if op.is_claimable:
            attempts = self.attempts[id]
            is_barred = not any(attempt.is_published for attempt in attempts)
            is_withdrawn = all(attempt.is_withdrawn for attempt in attempts)
            change = min(attempt.age for attempt in attempts) if is_barred and not is_withdrawn else None
            return Standing(is_barred, edit.terms.manner != LOOSE, is_withdrawn, change)
        names = (
            {Held(id, track, id) for track in (False, True)}
            if isinstance(edit, Create)
            else {Held(edit.file, edit.is_name, id)}
        )
        waits = edit.terms.manner == WAITS or not names.isdisjoint(self.barred)
        change = Age(op.stamp, op.id) if waits and isinstance(edit, Create) else None
        return Standing(waits, change=change, is_on_hold=not names.isdisjoint(self.on_hold))
