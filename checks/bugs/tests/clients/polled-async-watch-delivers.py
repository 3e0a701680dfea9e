"""An asynchronous watch is polled with `asyncio.wait_for`, 15 ms at a time, while a change is waiting.
Wrong: nothing, for as long as the polling lasts, since each cancelled call starts again. Right: the change arrives, once."""

import asyncio
import contextlib

from office import *

up()
a = Who("a")


async def main():
    repo = await ogv.connect_async(key=f"{ROOT}/a.key")
    watch, seen = repo.watch(), []
    await repo.land(ogv.create("task", "1\n"), message="Add a task")
    end = time.time() + 10
    while not seen and time.time() < end:
        with contextlib.suppress(TimeoutError):
            seen += [change.after.path for change in (await asyncio.wait_for(anext(watch), 0.015)).changed]
    return seen


seen = asyncio.run(main())
verdict(seen == ["task"], seen)
