# Runs alone: it measures a load.
"""Input: the default cluster with round trips of 60 to 150 ms, on three cores. Eight programs with `timeout=1` each send a move
of one directory of 700 files, which has gained a file since they signed. Two of the three nodes are frozen for the first 8 s.
After `NotConfirmed` each sends its change again, as the manual says. Nothing else runs.
Wrong: 45 s after the nodes have woken, the moves have neither landed nor been held. Each copy that was sent has a driver of its own,
and together they keep the nodes too busy to end any.
Right: one lands and the others are held, within seconds.
CONTROL=1: the same outage, but the programs have a long timeout, and so do not send again.
"""

# Known issue: Competing moves of a large directory, resent during an outage, can keep the recovered nodes too busy to finish any of them. [crash or hang]

from clusterlab import *

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:3])
c = Cluster("--round-trips", "60,100,150")
ada, nodes = c.fill({f"d/{n}": f"{n}\n" for n in range(700)}), list(c.nodes)
movers = [c.client(f"mover{n}", nodes[n % 3], timeout=60 if CONTROL else 1) for n in range(8)]
changes = [it.sign(ogv.move_directory("d", f"e{n}"), message="move") for n, it in enumerate(movers)]
ada.land(ogv.create("d/new", "new\n"), message="new")
count = lambda: (cli("digest", "--url", c.url(), "--timeout", "10", check=False) or {}).get("operations")
before, held = count(), []


def send(mover, change):
    for _ in range(100):
        with contextlib.suppress(ogv.NotConfirmed):
            return held.append(mover.send(change).held)
        time.sleep(0.1)


frozen = ("west-1", "north-1")
c.signal(signal.SIGSTOP, *frozen)
for pair in zip(movers, changes):
    threading.Thread(target=send, args=pair, daemon=True).start()
time.sleep(8)
c.signal(signal.SIGCONT, *frozen)
woken = time.monotonic()
until(lambda: len(held) == 8, 45)
ended, took = list(held), time.monotonic() - woken
verdict(len(ended) == 8, f"{len(ended)} of 8 have ended after {took:.0f} s: {ended}. Operations: {before}, then {count()}")
