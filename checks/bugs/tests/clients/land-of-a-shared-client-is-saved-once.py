# Runs alone: it needs thousands of lands to meet its race.
"""Input: regional placement. In each region, 16 threads share one client, and append to files that all regions append to. Nodes are paused for moments.
`land` is called once for each line, and never again after an error. Without the fix: about one call in 3,000 is saved as two operations. CONTROL=1: no pauses."""

import collections
import random
from concurrent.futures import ThreadPoolExecutor

from clusterlab import *

c = Cluster("--nodes", "9", "--placement", "regional", "--round-trips", "60,100,150")
FILES, REGIONS = [f"f{n}" for n in range(60)], ("east", "west", "north")
c.fill(dict.fromkeys(FILES, "head\n"))
clients = [c.client(r, f"{r}-1") for r in REGIONS]
[it.latest() for it in clients]
end, told = time.time() + 45, {}


def work(n):
    repo = clients[n % len(clients)]
    for k in range(10**6):
        if time.time() > end:
            return
        try:
            file = repo.read(random.choice(FILES))
            time.sleep(random.uniform(0, 0.6))
            told[f"{n}-{k}"] = repo.land(file.append(f"{n}-{k}\n"), message=f"{n}-{k}").op[:8]
        except ogv.Error as error:
            told[f"{n}-{k}"] = error.code


def harm():
    while time.time() < end and not CONTROL:
        region = random.choice(REGIONS)
        hit = random.sample([n for n in c.nodes if n.startswith(region)], random.choice([1, 2, 3, 3]))
        c.signal(signal.SIGSTOP, *hit)
        time.sleep(random.uniform(0.2, 1.2))
        c.signal(signal.SIGCONT, *hit)
        time.sleep(random.uniform(0, 0.5))


with ThreadPoolExecutor(49) as pool:
    [job.result() for job in [pool.submit(harm), *(pool.submit(work, n) for n in range(48))]]
time.sleep(2)
at, ops = clients[0].at(clients[0].latest()), collections.defaultdict(set)
for path in FILES:
    for op in at.log(path, limit=10**5):
        ops[op.message].add(op.op[:8])
twice = {m: (sorted(ids), "told", told[m]) for m, ids in ops.items() if m in told and len(ids) > 1}
verdict(not twice, f"{len(twice)} of {len(told)} calls are saved twice: {twice}")
