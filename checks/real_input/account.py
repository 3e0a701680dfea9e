"""Which lines the tree must have in the end, from what its authors wrote, removed and decided against."""

from collections import Counter
from collections.abc import Iterable


def lines_of(*texts: str | None) -> list[str]:
    return [line for text in texts if text for line in text.removesuffix("\n").split("\n")]


class Account:
    """Authors write only lines that are new, and remove only those that are in the tree once."""

    def __init__(self, imported: Iterable[str]) -> None:
        self.imported = Counter(imported)
        self.written: dict[str, set[str]] = {}
        """Each change's new lines, by its message. They are noted before it is sent."""
        self.saved: set[str] = set()
        self.given_up: set[str] = set()

    def lost(self, tree: Counter[str]) -> list[str]:
        return sorted(self.imported + Counter(self.saved) - Counter(self.given_up) - tree)

    def doubled(self, tree: Counter[str]) -> list[str]:
        """Also any line of a change that was refused."""
        return sorted(tree - self.imported - Counter(self.saved))
