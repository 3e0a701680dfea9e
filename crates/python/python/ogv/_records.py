"""What calls return and raise: plain data, which can be copied and pickled.

The native module fills these in by position.
"""

import difflib
import io
from collections.abc import Callable
from dataclasses import dataclass, field, fields
from typing import TYPE_CHECKING, Any, Literal

from ogv._native import Change, Client


class IncompleteWarning(RuntimeWarning):
    """An answer may lack something: a replica group is out of reach, or a file could not be searched."""


class Error(Exception):
    """`code` is for programs, such as "not_found". If `retryable`, the same call may succeed later.

    `hint` is the next step, if there is one. The message ends with it.
    """

    def __init__(self, message: str, code: str, retryable: bool, hint: str | None = None) -> None:
        super().__init__(message, code, retryable, hint)
        self.message, self.code, self.retryable, self.hint = message, code, retryable, hint

    def __str__(self) -> str:
        return self.message


class NotConfirmed(Error):
    """A write got no answer in time, and may still land. Do not make it again: `send(error.change)`."""

    def __init__(
        self, message: str, code: str, retryable: bool, change: Change, hint: str | None = None
    ) -> None:
        super().__init__(message, code, retryable, hint)
        self.args, self.change = (message, code, retryable, change, hint), change


class _Deferred:
    """A record that fetches some of its fields when one of them is first used."""

    __slots__ = ("_fetch",)
    _fetch: Callable[[str], None]

    if not TYPE_CHECKING:

        def __getattr__(self, name: str) -> Any:
            if name in self.__dataclass_fields__:
                self._fetch(name)
            return object.__getattribute__(self, name)

    def __reduce__(self: Any) -> tuple[type, tuple[object, ...]]:
        return type(self), tuple(getattr(self, each.name) for each in fields(self))


@dataclass(slots=True)
class Entry:
    path: str
    mode: Literal["file", "executable", "symlink", "directory"]


@dataclass(slots=True)
class Content(Entry):
    data: bytes = field(repr=False)

    @property
    def text(self) -> str:
        return self.data.decode(errors="surrogateescape")


@dataclass(slots=True)
class Difference:
    """One file at two cuts. `None` where it was not in the tree."""

    before: Content | None
    after: Content | None

    @property
    def patch(self) -> str:
        """The changed lines, as a unified diff."""
        old, new = (
            list(io.StringIO(it.text, newline="\n")) if it else [] for it in (self.before, self.after)
        )
        old_name = f"a/{self.before.path}" if self.before else "/dev/null"
        new_name = f"b/{self.after.path}" if self.after else "/dev/null"
        rows = difflib.unified_diff(old, new, old_name, new_name)
        return "".join(
            row if row.endswith("\n") else f"{row}\n\\ No newline at end of file\n" for row in rows
        )


@dataclass(slots=True)
class Credit(_Deferred):
    """Who made an operation."""

    op: str
    author: str
    kind: Literal["person", "agent", "node"]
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
class Match(Line):
    path: str
    above: str
    """The lines of context, as is `below`."""
    below: str


@dataclass(slots=True)
class Operation(Credit):
    type: Literal["genesis", "grant", "revoke", "tag", "edits", "decision", "staged", "publish", "protect"]
    message: str
    labels: dict[str, str]
    paths: list[str]
    parents: list[str]
    withdrawn: bool = False
    """It came too late or its condition failed, so it has changed nothing and is in no conflict."""


@dataclass(slots=True)
class Side:
    """One contender's version of the lines from `start` up to `end`. A large or binary file has no text."""

    start: int
    end: int
    base: str | None
    text: str | None
    path: str = field(default="", compare=False)
    now: str | None = field(default=None, compare=False)
    """Those lines as they stand in the tree, which keeping a held contender replaces."""
    rewritten_by: list[Credit] = field(default_factory=list, compare=False)
    """Who has written there since the contest, apart from the contenders."""


@dataclass(slots=True)
class Contender(Credit):
    in_tree: bool
    message: str
    labels: dict[str, str]
    proposes: Literal["lines", "name", "delete", "drop", "malformed", "omitted"]
    entry: Entry | None
    """With "name", where it would put the file."""
    sides: list[Side]
    edit: str = field(default="", compare=False)
    """What `keep` takes for this contender alone. Its `op` will do too, unless another has the same."""


@dataclass(slots=True)
class Conflict(_Deferred):
    id: str
    path: str
    kind: Literal[
        "content",
        "name",
        "deleted_and_edited",
        "path_taken",
        "equal",
        "overruled",
        "pending_change",
        "held_change",
    ]
    contenders: list[Contender]
    """Those in the tree first."""
    text: str | None = field(repr=False, compare=False)
    """The whole file when this was listed, from which to make a merge. `None` if large or binary."""
    paths: list[str]
    """Every contested file of a held change."""
    suggested: Literal["all", "keep"]
    """It is "all" if every contender only adds lines."""
    seen: str = field(repr=False, compare=False)
    """Stands for the conflict as it was listed, which is all that a decision covers."""

    def _defer(self, client: Client, lacks_contenders: bool) -> None:
        """Makes an outline fetch the rest of itself when that is first used."""
        known = [] if lacks_contenders else self.contenders

        def fetch(wanted: str) -> None:
            whole = client.sides(self.seen, wanted == "text").wait()
            if wanted == "text":
                self.text = whole.text
            alike: dict[object, list[Contender]] = {}
            for each in reversed(whole.contenders):
                alike.setdefault((each.op, each.in_tree), []).append(each)
            for each in known:
                if not alike.get((each.op, each.in_tree)):
                    # A directory move, in whose place the sides name the file that has the new path.
                    each.message, each.labels, each.sides = "", {}, []
                    continue
                found = alike[each.op, each.in_tree].pop()
                each.message, each.labels, each.sides = found.message, found.labels, found.sides
                each.proposes = found.proposes
            self.contenders, self.suggested = whole.contenders, whole.suggested

        for each in known:
            del each.message, each.labels, each.sides
            each._fetch = fetch
        if lacks_contenders:
            del self.contenders
        del self.text, self.suggested
        self._fetch = fetch


@dataclass(slots=True)
class Outcome:
    path: str
    fate: Literal["applied", "held", "settled", "quiet"]
    """In the tree; waiting for a decision; taken or dropped by one; or a repeat of another edit."""
    reason: str | None = field(default=None, compare=False)
    """Why it is held."""
    lines: list[Line] | None = field(default=None, repr=False, compare=False)
    """With `blame=True`, the file as it was read back."""
    merged_in: str | None = field(default=None, repr=False, compare=False)
    """The decision that has merged the file by hand. Only the file shows what is left of the edit."""


@dataclass(slots=True)
class Left:
    """Something that a change was asked to do, and could not."""

    path: str
    line: int | None
    reason: str


@dataclass(slots=True)
class Lost(Credit):
    """Some lines of this operation, in one file."""

    path: str
    lines: int


@dataclass(slots=True)
class Landed:
    """What became of a change. If it is contested, it is saved too."""

    op: str
    """Empty if it is not saved."""
    token: str
    conflicts: list[str]
    """The ids of the open conflicts that name it, whether it is in the tree or held."""
    files: list[Outcome]
    """Past 64 files, only those with a conflict."""
    read_back: bool
    """False if its outcome could not be read in time. The lists are then empty, and `wait` fills them."""
    held: bool | None
    """Whether any of it is out of the tree: in a conflict, dropped, or replaced by a merge by hand. `None` if not read back."""
    saved: bool
    """False after a dry run, and for a decision that came too late: look at the conflict again."""
    left: list[Left]
    removed: list[Lost]
    """For a decision or an undo: whose lines it takes out of the tree."""
    dropped: list[Lost]
    """And whose held lines it gives up."""


@dataclass(slots=True)
class Changed:
    """A file's place before and after. `None` where it was not in the tree."""

    before: Entry | None
    after: Entry | None
    ops: list[Credit] = field(default_factory=list, compare=False)
    """Who changed it, oldest first."""


@dataclass(slots=True)
class Notice:
    """Something that happened to an edit of yours."""

    op: str
    path: str
    happened: Literal["held", "contested", "decided", "removed"]
    conflict: str | None
    by: Credit | None
    """The decision, if one did it."""


@dataclass(slots=True)
class BranchEvent:
    """Something that has happened to a branch."""

    name: str
    event: str
    """`opened`, `changed`, `approved`, `rejected`, `passed`, `failed`, `merged`, `held`, `closed`, `stuck` or `unstuck`."""
    state: str | None
    """The state that it has come to, or that was reviewed, tested or merged."""
    author: str | None
    op: str | None
    test: str | None
    """The name of the test that passed or failed."""


@dataclass(slots=True)
class Update:
    token: str
    """Watching after this goes on with no gap."""
    changed: list[Changed]
    conflicted: list[str]
    """The paths of `conflicts`."""
    conflicts: list[Conflict]
    """Those that have opened or gained a contender."""
    notices: list[Notice]
    """With `mine=True`, what has happened to your edits."""
    branches: list[BranchEvent]
    """With `branch` or `branches`, what has happened to those."""


@dataclass(slots=True)
class BranchSummary:
    """An open branch, in a list."""

    name: str
    title: str
    state: str
    release_line: bool
    authors: list[str]
    approved_by: list[str]
    """Those whose last word on this state is an approval. A rule may not count them all."""
    rejected_by: list[str]
    stamp: int
    """The time of its last work."""


@dataclass(slots=True)
class BranchFile:
    path: str
    change: Literal["added", "deleted", "renamed", "modified"]
    old_path: str | None
    """Set if it is renamed."""
    conflict: str | None
    """Set if an edit of the branch does not fit it."""


@dataclass(slots=True)
class _Said:
    op: str
    author: str
    stamp: int
    message: str


@dataclass(slots=True)
class Review(_Said):
    approves: bool
    current: bool
    """False if the branch has changed since, or its author has reviewed again."""


@dataclass(slots=True)
class TestRun(_Said):
    name: str
    passed: bool


@dataclass(slots=True)
class Need:
    """Something that keeps a branch from being submitted."""

    kind: Literal[
        "conflict",
        "approval",
        "rejected",
        "test",
        "failed_test",
        "path",
        "right",
        "size",
        "push",
        "release_line",
    ]
    message: str
    hint: str


@dataclass(slots=True)
class Branch:
    """A branch at one cut. Unless it is open, its lists are empty."""

    name: str
    status: Literal["open", "merged", "closed", "held"]
    merged_as: str | None
    title: str
    """The first line of its first message."""
    base: str
    """It is "main", or the tag that a release line starts from."""
    state: str | None
    """Names exactly the work that it has."""
    authors: list[str]
    files: list[BranchFile]
    reviews: list[Review]
    tests: list[TestRun]
    needs: list[Need]
    token: str


@dataclass(slots=True)
class Rule:
    """What a branch needs in order to change some paths. The empty path is the whole tree."""

    op: str
    paths: list[str]
    approvals: int
    reviewers: list[str]
    """With none, any key that may write the paths can review."""
    tests: list[str]
    testers: list[str]
    """Whose tests count, besides those of admins."""
