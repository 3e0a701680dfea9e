# Runs alone: it measures a load.
"""Input: one node with 1,024 MiB. One process has 100 agents, each with its own key. Each looks for news of its edits
with `watch(mine=True, timeout=0.1)` in a loop, for 25 s. When all the watches have ended, one of them lands an edit.
Wrong: each watch that has timed out stays in the node for two minutes, and counts against its connection and its
key's share. So every 8,192 watches all calls of the process stall for 0.8 s, and then the idle node refuses every
call of those keys as `overloaded`, for well over a minute. With more memory (MIB in the environment) it only stalls.
Right: a watch that has ended holds nothing, and the edit lands. Needs the `ogv` package.
"""

import asyncio

from lab import *

MIB, AGENTS, SECONDS = os.environ.get("MIB", "1024"), 100, 25


async def main(url):
    repo = await ogv.connect_async(url)
    await repo.land(ogv.create("a", "1\n"), message="Start")
    for number in range(AGENTS):
        await repo.new_key(f"{ROOT}/{number}.key", name=f"agent{number}")
    agents = [await repo.with_key(f"{ROOT}/{number}.key") for number in range(AGENTS)]
    end, slowest, errors = time.time() + SECONDS, 0, set()

    async def look(agent):
        while time.time() < end:
            try:
                async for _ in agent.watch(mine=True, timeout=0.1):
                    pass
            except ogv.Error as error:
                errors.add(f"watch: {error.code}")

    looking = asyncio.gather(*map(look, agents))
    while not looking.done():
        began = time.time()
        await repo.read("a")
        slowest = max(slowest, time.time() - began)
        await asyncio.sleep(0.05)
    try:
        await asyncio.wait_for(agents[0].land(ogv.create("b", "1\n"), message="Next"), 15)
    except (ogv.Error, TimeoutError) as error:
        errors.add(f"land, after the last watch: {str(error) or 'no result in 15 s'}")
    return slowest, errors


url = cluster_up("c", "--nodes", "1", "--regions", "1")[0]["url"]
cli("cluster", "down", f"{ROOT}/c")
config = next(os.path.join(at, "node.toml") for at, _, names in os.walk(f"{ROOT}/c") if "node.toml" in names)
text = open(config).read()
open(config, "w").write(f"memory_mib = {MIB}\n{text}")
cli("cluster", "up", f"{ROOT}/c")
slowest, errors = asyncio.run(main(url))
is_right = not errors and slowest < 0.7
verdict(is_right, f"the slowest read took {slowest:.2f} s; errors: {sorted(errors)}")
