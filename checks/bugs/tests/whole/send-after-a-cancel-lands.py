"""A change to two files is held, with no rival, because its `send` was cancelled and at once repeated.

Input: as docs/python.md advises, a task signs first, and calls `send` again after a cancellation. Nobody else writes. This is tried up to 300 times.
Without the fix: about one repeat in twenty finds the cancelled call still registered as the claim's driver, and leaves the claim to it. So nobody
publishes it. After two seconds a node voids it, and the change waits in a conflict until someone decides.
What is right: every change lands.
"""

import asyncio
import contextlib

import ogv
from wires import up, verdict

TRIES = 300
admin = up()
admin.land(ogv.create("a", "x\n"), ogv.create("b", "x\n"), message="start")


async def first_held():
    repo = await ogv.connect_async()
    for number in range(TRIES):
        change = await repo.sign(
            *[(await repo.read(path)).append(f"{number}\n") for path in "ab"], message="two files"
        )
        task = asyncio.ensure_future(repo.send(change))
        await asyncio.sleep([0, 0.0005, 0.001, 0.002][number % 4])
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task
        if (await repo.send(change)).held:
            return number


number = asyncio.run(first_held())
admin.latest()
left = [(each.kind, [contender.author for contender in each.contenders]) for each in admin.conflicts()]
verdict(number is None, f"held at try {number}; open conflicts {left}")
