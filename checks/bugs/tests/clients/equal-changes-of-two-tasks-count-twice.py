# Input: two tasks on one AsyncRepository each raise a counter by one, with `remake` and the same message. It needs the `ogv` package.
# Wrong: when they sign within one millisecond they make the very same operation. Both are told that it landed, with no conflict,
# and the counter rises by one.
# Right: it rises by two, or an `equal` conflict is open.
import asyncio

from desk import *


async def main():
    repo, lost = await ogv.connect_async(), 0

    def add_one(file):
        return file.write(f"{int(file.text) + 1}\n")

    for round in range(30):
        await repo.land(ogv.create(f"count{round}", "0\n"), message="Start")
        file = await repo.read(f"count{round}")
        results = await asyncio.gather(
            *[repo.land(add_one(file), message="Count one", remake=add_one) for _ in range(2)]
        )
        is_clean = all(it.saved and not it.held and not it.conflicts for it in results)
        lost += (
            is_clean and (await repo.read(file.path)).text != "2\n" and not await repo.conflicts(file.path)
        )
    print(f"in {lost} of 30 rounds both were told that they had landed, and the counter is 1")
    return lost > 0


up_with({"README": b"x\n"})
sys.exit(asyncio.run(main()))
