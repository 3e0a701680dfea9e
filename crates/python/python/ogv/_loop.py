"""Waits for native jobs, in a thread or in an asyncio event loop."""

import asyncio
import inspect
import itertools
from typing import Any, TypeVar
from weakref import WeakKeyDictionary

from ogv._native import Bell, Edit, Job, Question

T = TypeVar("T")


class _Waiters:
    """The jobs under way in one loop. One wake-up serves all that have finished."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.bell = Bell()
        self.keys = itertools.count()
        self.futures: dict[int, asyncio.Future[None]] = {}
        loop.add_reader(self.bell.fileno(), self.wake)

    def wake(self) -> None:
        for key in self.bell.drain():
            future = self.futures.get(key)
            if future and not future.done():
                future.set_result(None)


_waiters: WeakKeyDictionary[asyncio.AbstractEventLoop, _Waiters] = WeakKeyDictionary()


def _answered(question: Question, edits: Any) -> Job[Any]:
    return question.answer(None if edits is None else [edits] if isinstance(edits, Edit) else list(edits))


def wait(job: Job[T]) -> T:
    while isinstance(result := job.wait(), Question):
        job = _answered(result, result.remake(result.file))
    return result


async def run(job: Job[T]) -> T:
    """Cancelling this stops the job."""
    while isinstance(result := await _finished(job), Question):
        edits = result.remake(result.file)
        job = _answered(result, await edits if inspect.isawaitable(edits) else edits)
    return result


async def _finished(job: Job[T]) -> T:
    loop = asyncio.get_running_loop()
    waiters = _waiters.get(loop) or _waiters.setdefault(loop, _Waiters(loop))
    key = next(waiters.keys)
    finished = waiters.futures[key] = loop.create_future()
    try:
        job.start(waiters.bell, key)
        await finished
        return job.result()
    finally:
        del waiters.futures[key]
        job.cancel()
