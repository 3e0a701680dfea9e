"""Waits for native jobs in an asyncio event loop."""

import asyncio
import itertools
from typing import TypeVar
from weakref import WeakKeyDictionary

from ogv._native import Bell, Job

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


async def run(job: Job[T]) -> T:
    """Cancelling this stops the job."""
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
