"""Which operations each token means, worked out from the packs of the final bundle."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator

from .formats import Position, token_packs
from .record import Json

Cut = dict[int, int]
"""The highest pack of each stream."""


class Cuts:
    def __init__(self, packs: list[Json]) -> None:
        self.homes: dict[str, list[Position]] = defaultdict(list)
        self.of_pack: dict[Position, Cut] = {}
        self._ops: dict[Position, list[str]] = {}
        self._sizes: dict[Position, int] = {}
        self._of_token: dict[str, Cut | None] = {}
        for pack in packs:
            stream, number = position = tuple(pack["position"])
            before = [(stream, number - 1)] * (number > 1)
            cut = self._join(before + [tuple(other) for other in pack["rests_on"]])
            if cut is None:
                continue  # Whatever names this pack is then reported as lost.
            self.of_pack[position] = cut | {stream: number}
            self._ops[position] = list(dict.fromkeys(operation["op"] for operation in pack["ops"]))
            self._sizes[position] = len(self._ops[position]) + self._sizes.get((stream, number - 1), 0)
            for op in self._ops[position]:
                self.homes[op].append(position)
        self._repeated = [homes for homes in self.homes.values() if len(homes) > 1]

    def of(self, token: str) -> Cut | None:
        """None if the token names a pack that no longer exists."""
        if token not in self._of_token:
            self._of_token[token] = self._join(token_packs(token))
        return self._of_token[token]

    def holds(self, cut: Cut, op: str) -> bool:
        return any(number <= cut.get(stream, 0) for stream, number in self.homes.get(op, ()))

    def lacking(self, cut: Cut, other: Cut) -> Iterator[str]:
        """The operations of `other` that `cut` does not have."""
        for stream, highest in other.items():
            for number in range(cut.get(stream, 0) + 1, highest + 1):
                yield from (op for op in self._ops[stream, number] if not self.holds(cut, op))

    def count(self, cut: Cut) -> int:
        """Distinct operations, with the genesis."""
        copies = (sum(number <= cut.get(stream, 0) for stream, number in homes) for homes in self._repeated)
        return 1 + sum(self._sizes[last] for last in cut.items()) - sum(n - 1 for n in copies if n)

    def _join(self, positions: list[Position]) -> Cut | None:
        cut: Cut = {}
        for position in positions:
            if position not in self.of_pack:
                return None
            for stream, number in self.of_pack[position].items():
                if number > cut.get(stream, 0):
                    cut[stream] = number
        return cut


class Subset:
    """Says quickly which of some operations a cut has, as one bit for each."""

    def __init__(self, cuts: Cuts, ops: list[str]) -> None:
        self._steps: dict[int, tuple[list[int], list[int]]] = defaultdict(lambda: ([], [0]))
        placed = sorted((home, bit) for bit, op in enumerate(ops) for home in cuts.homes.get(op, ()))
        for (stream, number), bit in placed:
            numbers, masks = self._steps[stream]
            numbers.append(number)
            masks.append(masks[-1] | 1 << bit)

    def within(self, cut: Cut) -> int:
        mask = 0
        for stream, (numbers, masks) in self._steps.items():
            mask |= masks[bisect_right(numbers, cut.get(stream, 0))]
        return mask
