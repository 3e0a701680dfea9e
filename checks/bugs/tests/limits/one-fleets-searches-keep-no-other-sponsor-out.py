# Known issue: If one person's agents all search at once, other people's `log` and searches take 5 to 20 s. Run fewer searches at a time. [broken promise]
"""Harm: broken promise. While one person's agents search, everyone else's `log`, checkouts and searches take 5 to 20 s, or fail.
Promise: requests.md, "Memory": "No kind of work, and no key, can keep the others out"; and "Time": "one person's fleet takes only
what others leave".

Steps: a node has two cores and 6,000 files. Ann's 300 agents each search the tree for a pattern, again and again, with one call in hand.
Bob asks for the last five operations of the log, and checks out one directory. Alone, each takes some milliseconds.
Wrong: each of Bob's calls waits behind dozens of Ann's searches, or is refused until his timeout. The node has no window, and its
`toll_seconds` is 0, so no alert shows it.
Right: he takes turns with her fleet, and waits for no more than a few searches.

Cause: sponsors take turns only at the door, and the door opens a window only for calls that hold a place in it. Sweeps hold none
(crates/node/src/scheduler/mod.rs, `admit` and `enter`), so a flood of them never makes a line. They queue behind the door, first come
first served: for 20 MB each in `Budget::lease` (crates/net/src/budget.rs), and in `Turns::take`. A search keeps its 20 MB while it waits
for its turns (rpc/answer.rs, `room_for`), so searches that only wait fill the half of the budget that every other long read needs.
CONTROL=1 gives Ann two agents, which keep the node's searching as busy."""

import random

from stress import *

AGENTS, PATTERN, FLEET = 2 if CONTROL else 300, "[g-z][0-9]{5}", """
import asyncio, sys, ogv
async def search(repo):
    while True:
        try:
            await repo.grep(sys.argv[1])
            print(flush=True)
        except ogv.Error:
            pass
async def main():
    repo = await ogv.connect_async()
    await asyncio.gather(*map(search, [await repo.with_key(key) for key in sys.argv[2:]]))
asyncio.run(main())
"""
cores = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, cores[:2])
(node,) = up()
os.sched_setaffinity(0, cores)
words = [os.urandom(4).hex() for _ in range(5000)]
text = lambda: "".join(" ".join(random.choices(words, k=5)) + "\n" for _ in range(100))
ogv.connect(timeout=120).land(*(ogv.create(f"p{n // 500}/f{n}", text()) for n in range(6000)), message="Add")
ann, bob = ogv.connect(key=new_key("ann")), ogv.connect(key=new_key("bob"))
keys = [ROOT / f"agent{n}.key" for n in range(AGENTS)]
for key in keys:
    ann.new_key(key, name=key.stem)
spawn(sys.executable, "-c", FLEET, PATTERN, *keys, stdout=open(ROOT / "searches", "w"))
searches = lambda: (ROOT / "searches").stat().st_size
until(lambda: searches() >= 20, 90) or unset("Ann's agents find nothing")


def wait_of(call):
    before, began = searches(), time.monotonic()
    try:
        call()
    except ogv.Error as error:
        return 10**6, error.code
    return searches() - before, f"{time.monotonic() - began:.1f} s"


calls = {"log": lambda: bob.log(limit=5), "checkout": lambda: bob.checkout("p1")}
waits = {name: sorted(wait_of(call) for _ in range(3)) for name, call in calls.items()}
door = {name: node.metrics()[name] for name in ("admission_window", "toll_seconds")}
verdict(all(it[1][0] <= 12 for it in waits.values()), "Ann's searches that ended during each of Bob's calls:", waits, door)
