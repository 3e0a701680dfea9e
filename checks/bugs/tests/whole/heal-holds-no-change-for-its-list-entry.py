# Input: regional placement, `*.list=all`, and a cut. On each side four agents append to lists, four times to each of six, in east half of the time with a new file of their own.
# Nobody removes or replaces anything, and nothing but the list is shared. The cut heals.
# Without the fix: changes that had landed are held for good, for the list alone. Right: all entries and files are in the tree. CONTROL=1: no cut.
import random
import threading
from concurrent.futures import ThreadPoolExecutor

from clusterlab import *

confine()
c = Cluster("--nodes", "6", "--regions", "2", "--placement", "regional")
c.fill({".ogvrules": "*.list=all\n", **{f"{n}.list": "one\n" for n in range(6)}})
agents = [c.client(f"a{n}", ["east-1", "west-1", "east-2", "west-2"][n % 4]) for n in range(8)]
[agent.latest() for agent in agents]
if not CONTROL:
    c.admin("cut", "west")
    until_apart(agents[0], agents[1])
landed, start = {}, threading.Barrier(8)

def work(n):
    agent = agents[n]
    n % 2 or agent.land(ogv.create(f"warm{n}a", "x\n"), ogv.create(f"warm{n}b", "x\n"), message="warm")  # The first claim in a partition waits.
    start.wait()
    for k in range(24):
        start.wait(60)
        word, several = f"w{n}x{k}", n % 2 == 0 and random.random() < 0.5
        got = agent.land(agent.read(f"{k // 4}.list").append(word + "\n"), *[ogv.create(word, "x\n")] * several, message="m")
        landed[word] = several, got.held

with ThreadPoolExecutor(8) as pool:
    list(pool.map(work, range(8)))
time.sleep(2)
CONTROL or c.admin("heal")
until_healed(agents[0], agents[1])
out = lambda: {w: how for t in [tree(agents[0])] for w, how in landed.items() if w not in " ".join(t.values()).split() or how[0] and w not in t}
time.sleep(5)
verdict(until(lambda: not out(), 25, 0.5), f"{len(out())} of {len(landed)} are out, as word: (with a file, told held): {out()}, conflicts {listed(agents[0])}")
