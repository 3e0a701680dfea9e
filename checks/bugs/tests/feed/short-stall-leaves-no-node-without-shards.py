"""A stall leaves no node without shards, and gives none to the node with the busy file.

Three regions have four nodes each. Agents edit one file without a pause, so its node is the busiest in east. One other node in each
region stalls for about 30 s, as in an overload or a slow boot. The three have about 4 of the 256 shards in common. They then go on.
Within 40 s every node that is ready must have shards, and the busiest no more than before.
CONTROL=1 stalls no node."""

import threading

from clusterlab import *

c = Cluster("--nodes", "12")
repo = c.fill({f"f{n}": numbers(600) for n in range(40)})
STALLED, east = ("east-2", "west-3", "north-4"), [f"east-{n}" for n in (1, 2, 3, 4)]


def figures(name):
    now = until(lambda: (it := c.status()) and all("metrics" in it[node] for node in east) and it, 30)
    return {node: now[node]["metrics"][name] for node in east} if now else unset("no status")


def rise(name, work):
    before, _, after = figures(name), work(), figures(name)
    return {node: round(after[node] - before[node], 2) for node in east}


def home_of(path):
    reads = rise("reads_total", lambda: [repo.read(path) for _ in range(30)])
    return max(reads, key=reads.get)


hot = next((f"f{n}" for n in range(40) if home_of(f"f{n}") == "east-3"), None) or unset("east-3 has no file")


def edit(number):
    agent = c.agent(f"agent{number}", c.urls()["east"])
    for turn in range(10**6):
        with contextlib.suppress(ogv.Error):
            line = 50 * number + turn % 40
            agent.land(agent.read(hot).splice(line, line + 1, f"{number} {turn}\n"), message="Edit")


for number in range(12):
    threading.Thread(target=edit, args=[number], daemon=True).start()
time.sleep(3)
busy = rise("cpu_seconds_total", lambda: time.sleep(5))
max(busy, key=busy.get) == "east-3" or unset(f"the file's node is not the busiest: {busy}")
shards = lambda: {name: node["shards"] for name, node in c.status().items()}
before = shards()

if not CONTROL:
    c.signal(signal.SIGSTOP, *STALLED)
    until(lambda: shards() not in (before, {}), 45, 1)
    c.signal(signal.SIGCONT, *STALLED)
until(c.is_ready, 90, 1) or unset("the nodes did not come back")
is_right = lambda: (now := shards()) and all(now.values()) and now["east-3"] <= before["east-3"]
verdict(until(is_right, 40, 1), "seconds of processor in 5 s:", busy, "shards before:", before, "and now:", shards())
