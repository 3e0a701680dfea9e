"""The nodes' common source of time is a day ahead for a moment, in which one edit lands. Once the clocks are right again,
agents in three regions land edits strictly one after the other.
Wrong: until that day has passed, the log lists edits before others that were acknowledged earlier, and so `--at OP` has later work.
Right: the log has them in the order in which they entered the tree. CONTROL=1 leaves the clocks alone.
"""

# Known issue: After the nodes' clocks were ahead for a moment, the log has edits of different nodes out of order, until that time has come. [wrong answer]

from clocklab import *


def stamp_is_ahead():
    ada.latest()
    ada.land(ogv.create(path := f"probe{time.time()}", "text\n"), message="Probe")
    return ada.blame(path)[0].stamp / 1000 > time.time() + 3600


c = Cluster(start=False)
set_clock("+0")
c.env = dict.fromkeys(c.names, FAKED)
c.start(*c.names)
c.wait_ready() or unset("the cluster did not start")
ada, agents = c.client("ada"), [c.client(node, node) for node in c.names]
ada.land(*(ogv.create(f"f{n}", "old\n") for n in range(24)), message="Start")
set_clock("+1d")
CONTROL or until(stamp_is_ahead, 60, 1) or unset("the nodes kept their time")
set_clock("+0")
until(lambda: all("error" not in Http(c, "ada", node)("latest") for node in c.names), 60) or unset(
    "still ahead"
)
for agent in agents:
    agent.latest()
for n in range(24):
    agent = agents[(0, 0, 0, 0, 1, 2)[n % 6]]
    agent.land(agent.read(f"f{n}").write("new\n"), message=str(n))
    time.sleep(0.15)
ada.latest()
order = [it.message for it in reversed(ada.log()) if it.message.isdigit()]
verdict(order == [str(n) for n in range(24)], *order)
