"""The same calls twice: blocking, and as coroutines."""

import asyncio
import math
import os
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from ogv import _native
from ogv._loop import run, wait
from ogv._native import Client, Job
from ogv._records import Error, Update

P = ParamSpec("P")
T = TypeVar("T")
PathLike = str | os.PathLike[str]


class _Session:
    def __init__(self, client: Client) -> None:
        self._client = client

    @property
    def token(self) -> str:
        """All that this client has read or written."""
        return self._client.token

    @property
    def complete(self) -> bool:
        """False if connecting, or the last `latest`, had to leave out a replica group."""
        return self._client.complete

    def observe(self, token: str) -> None:
        """Makes later reads see at least someone else's token too."""
        self._client.observe(token)

    def on(self, branch: str) -> Self:
        """The same connection, reading and landing on an open branch, or on "main"."""
        return type(self)(self._client.on(branch))


def _described(method: T, like: object) -> T:
    """Gives `help` the native method's name, text and signature."""
    for name in ("__name__", "__doc__"):
        setattr(method, name, getattr(like, name))
    vars(method)["__wrapped__"] = like
    return method


def _blocking(call: Callable[Concatenate[Client, P], Job[T]]) -> Callable[Concatenate[_Session, P], T]:
    def method(self: _Session, /, *args: P.args, **kwargs: P.kwargs) -> T:
        return wait(call(self._client, *args, **kwargs))

    return _described(method, call)


def _awaiting(
    call: Callable[Concatenate[Client, P], Job[T]],
) -> Callable[Concatenate[_Session, P], Coroutine[Any, Any, T]]:
    async def method(self: _Session, /, *args: P.args, **kwargs: P.kwargs) -> T:
        return await run(call(self._client, *args, **kwargs))

    return _described(method, call)


class _Watch:
    """Where a watch has got to. It moves only when an update is handed over."""

    def __init__(
        self,
        client: Client,
        path: PathLike | None,
        mine: bool,
        branches: tuple[str | None, bool, str | None],
        after: str | None,
        timeout: float | None,
    ) -> None:
        self.client, self.path, self.mine, self.token = client, path, mine, after or client.token
        self.branches, self.is_over, self.last = branches, False, _native.LastBookmark()
        self.deadline = math.inf if timeout is None else time.monotonic() + timeout

    def job(self) -> Job[Update | None]:
        left = max(0, self.deadline - time.monotonic())
        return self.client.next_update(self.path, self.mine, self.branches, (self.token, self.last), left)

    def hand_over(self, update: Update | None, end: type[Exception]) -> Update:
        if update is None:
            raise end
        self.token, self.is_over = update.token, time.monotonic() >= self.deadline
        return update


class _BlockingWatch(_Watch, Iterator[Update]):
    def __next__(self) -> Update:
        return self.hand_over(None if self.is_over else self.job().wait(), StopIteration)


class _AsyncWatch(_Watch, AsyncIterator[Update]):
    """Its look goes on when a call is cancelled, or one who polls often would never let any look finish."""

    look: asyncio.Task[Update | None] | None = None

    async def __anext__(self) -> Update:
        if self.is_over:
            raise StopAsyncIteration
        if not self.look or self.look.cancelled() or self.look.get_loop() is not asyncio.get_running_loop():
            self.look = asyncio.create_task(run(self.job()))
        look = self.look
        await asyncio.wait([look])
        self.look = None
        return self.hand_over(look.result(), StopAsyncIteration)

    def __del__(self) -> None:
        if self.look and not self.look.get_loop().is_closed():
            self.look.get_loop().call_soon_threadsafe(self.look.cancel)


class Repository(_Session):
    """One key's connection, which threads may share. No call holds the interpreter's lock while it waits."""

    latest = _blocking(Client.latest)
    read = _blocking(Client.read)
    read_many = _blocking(Client.read_many)
    checkout = _blocking(Client.checkout)
    diff = _blocking(Client.diff)
    tag = _blocking(Client.tag)
    tags = _blocking(Client.tags)
    new_key = _blocking(Client.new_key)
    revoke = _blocking(Client.revoke)
    ls = _blocking(Client.ls)
    grep = _blocking(Client.grep)
    find = _blocking(Client.find)
    blame = _blocking(Client.blame)
    log = _blocking(Client.log)
    conflicts = _blocking(Client.conflicts)
    conflict = _blocking(Client.conflict)
    land = _blocking(Client.land)
    sign = _blocking(Client.sign)
    send = _blocking(Client.send)
    wait = _blocking(Client.wait)
    decide = _blocking(Client.decide)
    undo = _blocking(Client.undo)
    start_branch = _blocking(Client.start_branch)
    branches = _blocking(Client.branches)
    branch = _blocking(Client.branch)
    approve = _blocking(Client.approve)
    reject = _blocking(Client.reject)
    record_test = _blocking(Client.record_test)
    submit = _blocking(Client.submit)
    close_branch = _blocking(Client.close_branch)
    pick = _blocking(Client.pick)
    rules = _blocking(Client.rules)

    def with_key(self, key: PathLike, *, labels: dict[str, str] | None = None) -> "Repository":
        """Another key's client on the same connections. It starts at this one's token, and has its own from then on."""
        return Repository(self._client.with_key(key, labels or {}).wait())

    def at(self, token_or_tag: str) -> "Repository":
        """The same connection, reading exactly at one cut."""
        return Repository(self._client.at(token_or_tag).wait())

    def watch(
        self,
        path: PathLike | None = None,
        *,
        mine: bool = False,
        branch: str | None = None,
        branches: bool = False,
        prefix: str | None = None,
        after: str | None = None,
        timeout: float | None = None,
    ) -> Iterator[Update]:
        """Every change within `path` after a token or tag, or else after `token`.

        With `mine`, only what happens to this key's edits. With `branch`, the events of that branch instead.
        With `branches`, those of all whose names start with `prefix`, or with `mine` of those that have your work.
        It waits out outages, but if no node answers when `timeout` is up, it raises an error.
        """
        return _BlockingWatch(self._client, path, mine, (branch, branches, prefix), after, timeout)


class AsyncRepository(_Session):
    """`Repository`, for asyncio. Any call can be cancelled."""

    latest = _awaiting(Client.latest)
    read = _awaiting(Client.read)
    read_many = _awaiting(Client.read_many)
    checkout = _awaiting(Client.checkout)
    diff = _awaiting(Client.diff)
    tag = _awaiting(Client.tag)
    tags = _awaiting(Client.tags)
    new_key = _awaiting(Client.new_key)
    revoke = _awaiting(Client.revoke)
    ls = _awaiting(Client.ls)
    grep = _awaiting(Client.grep)
    find = _awaiting(Client.find)
    blame = _awaiting(Client.blame)
    log = _awaiting(Client.log)
    conflicts = _awaiting(Client.conflicts)
    conflict = _awaiting(Client.conflict)
    land = _awaiting(Client.land)
    sign = _awaiting(Client.sign)
    send = _awaiting(Client.send)
    wait = _awaiting(Client.wait)
    decide = _awaiting(Client.decide)
    undo = _awaiting(Client.undo)
    start_branch = _awaiting(Client.start_branch)
    branches = _awaiting(Client.branches)
    branch = _awaiting(Client.branch)
    approve = _awaiting(Client.approve)
    reject = _awaiting(Client.reject)
    record_test = _awaiting(Client.record_test)
    submit = _awaiting(Client.submit)
    close_branch = _awaiting(Client.close_branch)
    pick = _awaiting(Client.pick)
    rules = _awaiting(Client.rules)

    async def with_key(self, key: PathLike, *, labels: dict[str, str] | None = None) -> "AsyncRepository":
        """As `Repository.with_key`."""
        return AsyncRepository(await run(self._client.with_key(key, labels or {})))

    async def at(self, token_or_tag: str) -> "AsyncRepository":
        """As `Repository.at`."""
        return AsyncRepository(await run(self._client.at(token_or_tag)))

    def watch(
        self,
        path: PathLike | None = None,
        *,
        mine: bool = False,
        branch: str | None = None,
        branches: bool = False,
        prefix: str | None = None,
        after: str | None = None,
        timeout: float | None = None,
    ) -> AsyncIterator[Update]:
        """As `Repository.watch`."""
        return _AsyncWatch(self._client, path, mine, (branch, branches, prefix), after, timeout)


def _connecting(
    url: str | None, key: PathLike | None, labels: dict[str, str] | None, timeout: float | None
) -> Job[Client]:
    url = url or os.environ.get("OGV_URL")
    if not url:
        raise Error("no repository is named; give a URL or set OGV_URL", "invalid", False)
    return _native.connect(url, key or os.environ.get("OGV_KEY") or None, labels or {}, timeout)


def connect(
    url: str | None = None,
    *,
    key: PathLike | None = None,
    labels: dict[str, str] | None = None,
    timeout: float | None = None,
) -> Repository:
    """Connects to `url` or OGV_URL, with the key file `key`, OGV_KEY or the user's own.

    `labels`, such as model and run, go on every operation. Each request is retried for `timeout` seconds,
    or 30. If it is given, connecting also waits that long for a node that is starting.
    """
    return Repository(_connecting(url, key, labels, timeout).wait())


async def connect_async(
    url: str | None = None,
    *,
    key: PathLike | None = None,
    labels: dict[str, str] | None = None,
    timeout: float | None = None,
) -> AsyncRepository:
    """As `connect`."""
    return AsyncRepository(await run(_connecting(url, key, labels, timeout)))
