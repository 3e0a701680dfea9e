"""What calls return and raise. The native module fills these in by position."""

from dataclasses import dataclass, field
from typing import Literal

from ogv._native import Change, Seen


class IncompleteWarning(RuntimeWarning):
    """A replica group is cut off or has no majority, so reads may lack its newest work."""


class Error(Exception):
    """`code` is for programs, such as "not_found". If `retryable`, the same call may succeed later."""

    def __init__(self, message: str, code: str, retryable: bool) -> None:
        super().__init__(message, code, retryable)
        self.message, self.code, self.retryable = message, code, retryable

    def __str__(self) -> str:
        return self.message


class NotConfirmed(Error):
    """A write got no answer in time, and may still land. Do not make it again: `send(error.change)`."""

    def __init__(self, message: str, code: str, retryable: bool, change: Change) -> None:
        super().__init__(message, code, retryable)
        self.change = change

    def __reduce__(self) -> tuple[type[Error], tuple[str, str, bool]]:
        # The signed bytes stay in this process, so another must not take this for something to repeat.
        return Error, (self.message, self.code, False)


@dataclass(slots=True)
class Entry:
    path: str
    mode: Literal["file", "executable", "symlink", "directory"]


@dataclass(slots=True)
class Credit:
    """Who made an operation."""

    op: str
    author: str
    kind: Literal["person", "agent"]
    sponsor: str | None
    """Who granted this agent its key."""
    vouched_by: str | None
    """For imported history: the signer, who only says that `author` wrote it."""
    stamp: int
    """The author's clock, in milliseconds since 1970."""


@dataclass(slots=True)
class Line(Credit):
    number: int
    """Counted from 0."""
    text: str
    """With its line ending. A large or binary file is one line, with no text."""


@dataclass(slots=True)
class Operation(Credit):
    type: Literal["genesis", "grant", "revoke", "tag", "edits", "decision", "staged", "publish"]
    message: str
    labels: dict[str, str]
    paths: list[str]
    parents: list[str]


@dataclass(slots=True)
class Side:
    """One contender's version of the lines from `start` up to `end`. A large or binary file has no text."""

    start: int
    end: int
    base: str | None
    text: str | None


@dataclass(slots=True)
class Contender(Credit):
    in_tree: bool
    message: str
    labels: dict[str, str]
    proposes: Literal["lines", "name", "delete", "drop", "malformed", "omitted"]
    entry: Entry | None
    """With "name", where it would put the file."""
    sides: list[Side]


@dataclass(slots=True)
class Conflict:
    id: str
    path: str
    kind: Literal["content", "name", "deleted_and_edited", "path_taken"]
    contenders: list[Contender]
    """Those in the tree first."""
    _seen: Seen = field(repr=False, compare=False)

    @property
    def text(self) -> str | None:
        """The whole file when this was listed, from which to make a merge. `None` if large or binary."""
        return self._seen.text


@dataclass(slots=True)
class Outcome:
    path: str
    fate: Literal["applied", "held", "settled", "quiet"]
    """In the tree; waiting for a decision; taken or dropped by one; or a repeat of another edit."""


@dataclass(slots=True)
class Landed:
    """A change that is saved. If it is contested, it is saved too."""

    op: str
    token: str
    conflicts: list[str]
    """The ids of the open conflicts that name it, whether it is in the tree or held."""
    files: list[Outcome]
    """Past 64 files, only those with a conflict."""
    read_back: bool
    """False if its outcome could not be read in time. The lists are then empty, and `wait` fills them."""
    change: Change = field(repr=False, compare=False)

    @property
    def held(self) -> bool:
        """Whether some of it is out of the tree, and waits for a decision."""
        return any(file.fate == "held" for file in self.files)


@dataclass(slots=True)
class Changed:
    """A file's place before and after. `None` where it was not in the tree."""

    before: Entry | None
    after: Entry | None


@dataclass(slots=True)
class Update:
    token: str
    """Watching after this goes on with no gap."""
    changed: list[Changed]
    conflicted: list[str]
    """The paths of the changed files that have open conflicts."""
