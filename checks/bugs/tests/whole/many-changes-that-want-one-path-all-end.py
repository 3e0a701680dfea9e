"""Input: the default cluster with round trips of 60 to 150 ms, and no fault. 200 agents each move a file of their own to one path, at once.
After `NotConfirmed` each sends its change again, as the manual says.
Wrong: a change whose path is taken still waits for each older rival, so they end one by one.
Right: one lands, and the others are held, within 45 s.
CONTROL=1: each takes another path, so all land.
"""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from clusterlab import *

AGENTS = 200
c = Cluster("--round-trips", "60,100,150")
ada = c.fill({f"own/{n}": "0\n" for n in range(AGENTS)})
regions = [c.client("founder", node) for node in c.nodes]


def prepare(n):
    ada.new_key(ROOT / f"agent{n}.key", name=f"agent{n}")
    agent = regions[n % 3].with_key(ROOT / f"agent{n}.key")
    agent.observe(ada.token)
    return agent, agent.sign(agent.read(f"own/{n}").move(f"to{n}" if CONTROL else "to"), message="Move")


def send(agent, change):
    start.wait()
    while True:
        try:
            return ends.append({True: "held", False: "landed", None: "saved"}[agent.send(change).held])
        except ogv.Error as error:
            if not error.retryable:
                return ends.append(error.code)
            time.sleep(0.1)


start, ends = threading.Barrier(AGENTS + 1), []
with ThreadPoolExecutor(32) as pool:
    for work in list(pool.map(prepare, range(AGENTS))):
        threading.Thread(target=send, args=work, daemon=True).start()
start.wait(60)
began = time.monotonic()
until(lambda: len(ends) == AGENTS, 45)
got, took = Counter(ends), time.monotonic() - began
want = Counter(landed=AGENTS) if CONTROL else Counter(landed=1, held=AGENTS - 1)
verdict(got == want, f"{got.total()} of {AGENTS} have ended after {took:.0f} s: {dict(got)}")
