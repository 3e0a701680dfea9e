"""Input: three regions, default placement, no fault, `CHANGELOG=all`. For 30 s each of 30 agents lands, about every second, a change to a file of its own
with an entry at the end of the list. Nothing but the list is shared.
Without the fix: some changes take 10 s, and end held whole, for good, for the list alone.
Right: every change lands. CONTROL=1: each agent has a list of its own."""

import random
from concurrent.futures import ThreadPoolExecutor

from clusterlab import *

AGENTS = 30
c = Cluster("--nodes", "3", "--round-trips", "60,100,150")
c.fill(
    {
        ".ogvrules": "CHANGELOG=all\n",
        "CHANGELOG": "old\n",
        **{f"{n}/{f}": "old\n" for n in range(AGENTS) for f in ("CHANGELOG", "own")},
    }
)
agents = [c.client(f"a{n}", list(c.nodes)[n % 3]) for n in range(AGENTS)]
end, results = time.time() + 30, []


def work(n):
    repo, paths = agents[n], [f"{n}/own", f"{n}/CHANGELOG" if CONTROL else "CHANGELOG"]
    while time.time() < end:
        time.sleep(random.uniform(0, 2))
        began = time.time()
        try:
            landed = repo.land(
                *(file.append(f"{n} {began}\n") for file in repo.read_many(paths)), message="work"
            )
        except ogv.NotConfirmed as error:
            landed = repo.send(error.change)
        results.append((time.time() - began, landed.held))


with ThreadPoolExecutor(AGENTS) as pool:
    list(pool.map(work, range(AGENTS)))
until(lambda: not listed(agents[0]), 8, 1)
times, left = sorted(took for took, _ in results), listed(agents[0])
verdict(
    not left,
    f"{len(times)} changes, median {times[len(times) // 2]:.1f} s, slowest {times[-1]:.1f} s, {sum(bool(held) for _, held in results)} told held; {len(left)} still open, such as {left[:2]}",
)
