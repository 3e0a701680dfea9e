# Runs alone: it measures a load.
"""Input: the default cluster with round trips of 60 to 150 ms, on two cores, and no fault. 800 agents with the default timeout each
send one change, at once: the first line of a shared file, and a file of their own. After `NotConfirmed` each sends its change again,
as the manual says. Meanwhile Ada edits a file that none of them touches.
Wrong: for 40 s or more no change lands or is held, and an edit of Ada's takes over 10 s, or is not confirmed. Every driver tries its
claim against all the others again and again, and calls each older one's driver and witnesses. It depends on speed: on four cores
the same load has ended in 2 s, so a fast machine may pass.
Right: one change lands and the others are held, within 45 s, and Ada's edits do not wait for them.
CONTROL=1: each agent changes another line of the shared file, so all land, in a few seconds.
"""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

from clusterlab import *

AGENTS = 800
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
c = Cluster("--round-trips", "60,100,150")
ada = c.fill({"shared": numbers(3 * AGENTS), "ada": "0\n"} | {f"own/{n}": "0\n" for n in range(AGENTS)})
regions = [c.client("founder", node) for node in c.nodes]


def prepare(n):
    ada.new_key(ROOT / f"agent{n}.key", name=f"agent{n}")
    agent, line = regions[n % 3].with_key(ROOT / f"agent{n}.key"), 3 * n if CONTROL else 0
    agent.observe(ada.token)
    shared, own = agent.read_many(["shared", f"own/{n}"])
    return agent, agent.sign(shared.splice(line, line + 1, f"agent {n}\n"), own.write("1\n"), message="Edit")


def send(agent, change):
    start.wait()
    while True:
        try:
            return ends.append({True: "held", False: "landed", None: "saved"}[agent.send(change).held])
        except ogv.Error as error:
            if not error.retryable:
                return ends.append(error.code)
            time.sleep(0.1)


def keep_editing():
    while True:
        tries.append(time.monotonic())
        with contextlib.suppress(ogv.Error):
            ada.land(ada.read("ada").write(f"{len(tries)}\n"), message="Edit")
        time.sleep(0.2)


start, ends, tries = threading.Barrier(AGENTS + 1), [], []
with ThreadPoolExecutor(64) as pool:
    for work in list(pool.map(prepare, range(AGENTS))):
        threading.Thread(target=send, args=work, daemon=True).start()
start.wait(60)
began = time.monotonic()
threading.Thread(target=keep_editing, daemon=True).start()
until(lambda: len(ends) == AGENTS, 45)
got, times = Counter(ends), [began, *tries, time.monotonic()]
longest = max(b - a for a, b in pairwise(times))
verdict(
    got.total() == AGENTS and got["landed"] > 0 and longest < 10,
    f"{got.total()} of {AGENTS} have ended after {times[-1] - began:.0f} s: {dict(got)}. Ada's slowest edit took {longest:.1f} s",
)
