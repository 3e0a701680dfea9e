"""The client of ogv, version control for fleets of coding agents. Start with `connect` or `connect_async`."""

from ogv._native import Change, Edit, File, create
from ogv._records import (
    Changed,
    Conflict,
    Contender,
    Credit,
    Entry,
    Error,
    IncompleteWarning,
    Landed,
    Line,
    NotConfirmed,
    Operation,
    Outcome,
    Side,
    Update,
)
from ogv._repository import AsyncRepository, Repository, connect, connect_async

__all__ = [
    "AsyncRepository",
    "Change",
    "Changed",
    "Conflict",
    "Contender",
    "Credit",
    "Edit",
    "Entry",
    "Error",
    "File",
    "IncompleteWarning",
    "Landed",
    "Line",
    "NotConfirmed",
    "Operation",
    "Outcome",
    "Repository",
    "Side",
    "Update",
    "connect",
    "connect_async",
    "create",
]
