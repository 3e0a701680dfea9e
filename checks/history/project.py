"""The files that a run's clients share, and the marks by which their work is told apart.

Every line and every path is written once, so a read shows exactly whose work it holds.
"""

import random
import time
from collections import deque
from dataclasses import dataclass, field

from .record import Json

ERA_S = 4
"""Contested files are left for new ones this often, so that they and the record stay small."""

CONTESTED = ("hot", "undecided", "journal", "moving")
NARROW, WIDE = 3, 18
"""Files in a ledger, which are always changed together. Over 16, a change is staged and then published."""


def claim(path: str | None) -> str:
    """A file's name as one more line of it, so that moves and deletes are checked like edits."""
    return "<deleted>" if path is None else f"<path {path}>"


def lines_of(mark: str, part: int, count: int) -> list[str]:
    return [f"{mark} {part}.{number}\n" for number in range(count)]


def mark_of(line: str) -> str:
    return line.partition(" ")[0]


def splice(
    rng: random.Random, old: list[str], mark: str, part: int, append: bool
) -> tuple[int, int, list[str]]:
    """Where to put which new lines. Unless it is appended to, a file stays near a dozen lines."""
    if append:
        return len(old), len(old), lines_of(mark, part, 1)
    start = rng.randrange(len(old) + 1)
    end = min(len(old), start + rng.choice((1, 2, 3) if len(old) > 12 else (0, 1, 1)))
    return start, end, lines_of(mark, part, rng.choice((1, 1, 2)))


def effect(base: str, old: list[str], start: int, end: int, new: list[str]) -> Json:
    """What a `change` event says of one file."""
    return {
        "base": base,
        "adds": new,
        "removes": old[start:end],
        "text": "".join(old[:start] + new + old[end:]),
    }


@dataclass
class Project:
    root: str
    """The run's own directory and label, so that several runs can share a repository."""
    eras: int
    ledgers: dict[str, list[str]]
    """Each owner's paths."""
    ids: dict[str, str] = field(default_factory=dict)
    """Files by their first paths."""
    began: float = field(default_factory=time.monotonic)
    tokens: deque[str] = field(default_factory=lambda: deque(maxlen=8))
    """The newest acknowledgements, which clients pass to each other."""
    reads: list[tuple[str, Json, str]] = field(default_factory=list)
    """Calls that were answered, with their queries and tokens, for others to repeat."""
    scratch: list[tuple[str, str]] = field(default_factory=list)
    """Files made during the run, with their creators' tokens."""

    def first_paths(self) -> dict[str, int]:
        """Each path, with its count of lines."""
        sizes = {f"{self.root}/shared/{number}": 12 for number in range(24)}
        sizes |= {f"{self.root}/{kind}/{era}": 6 for kind in CONTESTED for era in range(self.eras)}
        return sizes | {path: 1 for paths in self.ledgers.values() for path in paths}

    def pick(self, rng: random.Random, kind: str) -> str:
        era = int((time.monotonic() - self.began) / ERA_S - rng.random() / 2)
        number = rng.randrange(24) if kind == "shared" else min(era, self.eras - 1)
        return f"{self.root}/{kind}/{number}"
