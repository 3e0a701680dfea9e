# Benchmark: none yet, as the cause is not mended
# Known issue: If you overload a cluster with changes to the same dozen files, its nodes stay busy for minutes after the clients have gone, and few whole changes land. Wait, or send fewer at once. [crash or hang]
"""After an overload of changes to 12 files, every client has gone, and yet for minutes the nodes stay busy and land no whole change.
Promise (promises.md): "The pace returns after [an overload]", and "every node must be idle within 30 s of the load's end".
Steps: three nodes on three cores, and no fault. For 100 s, 1,200 tasks with `timeout=2` each land changes to 12 of 24 files, and
go on to the next when one is not confirmed. Then their programs are killed.
KIND=conditional has half of them land with `if_unchanged`, beside stale edits of one file.
Right: 30 s later the nodes use under a fifth of a core each, and a change that creates two other files lands.
Cause: nothing bounds the claims that are saved and pending. Each trial passes over its files' pending claims (`oldest_rivals`)
and replays them to its own cut, at the rank Landing, which has no share. A driver "goes on if its client is gone".
CONTROL=1 has 12 tasks.
"""

from clusterlab import *

SECONDS, KIND = int(os.environ.get("S", 100)), os.environ.get("KIND", "wide")
LOAD = """
import asyncio, random, sys, ogv
url, key, kind, start, tasks = sys.argv[1:]
async def main():
    repo, paths = await ogv.connect_async(url, key=key, timeout=2), [f"f{n}" for n in range(24)]
    stale = await (await repo.at(start)).read_many(paths)
    async def work():
        while True:
            text, at = f"{random.random()}\\n", random.randrange(300)
            try:
                if kind == "wide":
                    await repo.land(*(it.splice(at, at + 1, text) for it in random.sample(stale, 12)), message="Wide")
                elif random.random() < 0.5:
                    await repo.land(stale[0].splice(at % 20, at % 20 + 1, text), message="Stale")
                else:
                    file = await repo.read(random.choice(paths))
                    await repo.land(file.append(text), message="Tested", if_unchanged=file.token)
            except ogv.Error:
                await asyncio.sleep(0.05)
    await asyncio.gather(*(work() for _ in range(int(tasks))))
asyncio.run(main())
"""
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:3])
os.environ["TOKIO_WORKER_THREADS"] = "2"
c = Cluster("--nodes", "3", "--round-trips", "60,100,150").as_default()
start = c.fill({f"f{n}": numbers(300) for n in range(24)}).latest()
keys = {node: c.key(f"load-{node}") for node in c.nodes}
loads = [spawn(sys.executable, "-c", LOAD, c.url(it), keys[it], KIND, start, 4 if CONTROL else 400) for it in c.nodes]
time.sleep(SECONDS)
for load in loads:
    load.poll() is None or unset("a load has ended")
    load.kill()
ended = time.monotonic()


def seconds():
    return [sum(map(int, get(f"/proc/{it['pid']}/stat").split(") ")[1].split()[11:13])) / 100 for it in c.nodes.values()]


def lands(n):
    try:
        return not c.client("founder", timeout=5).land(ogv.create(f"a{n}", ""), ogv.create(f"b{n}", ""), message="Two").held
    except ogv.Error as error:
        return error.code


first = seconds()
for n in range(100):
    before, began = seconds(), time.monotonic() - ended
    has_landed = lands(n)
    time.sleep(max(0, ended + began + 5 - time.monotonic()))
    used = [round(b - a, 1) for a, b in zip(before, seconds())]
    print(f"{began:3.0f} s after: processor seconds {used}, landed: {has_landed}")
    if has_landed is True and max(used) < 1 or began > int(os.environ.get("WAIT", 150)):
        break
verdict(began <= 30, f"Busy for {began:.0f} s. Processor seconds during the load: {sum(first):.0f}, and after it: {sum(seconds()) - sum(first):.0f}.")
