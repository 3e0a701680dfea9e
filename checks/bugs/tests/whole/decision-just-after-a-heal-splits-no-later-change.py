# Known issue: Keeping a held change in the first seconds after a `regional` heal can split a later change that edited its new file. A conflict names that one. Wait a quarter of a minute after a heal before deciding. [wrong answer, race]
# Regional cut. Ada (east) lands `1` (x + new file N) and `2` (N + y). Bob (west) has changed x. At the heal an agent keeps `1` as soon as it is a `held_change`.
# Right: `2` is all in or all out. CONTROL=1: the agent waits 12 s. A race, so there are 24 scenes.
from concurrent.futures import ThreadPoolExecutor

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional", "--round-trips", "100")
homes = [f"s{n}" for n in range(24)]
c.fill({f"{h}/{f}": "old\n" for h in homes for f in "xyz"})
ada, bob = c.client("ada"), c.client("bob", "west-1"); ada.latest(), bob.latest()
c.admin("cut", "west"); until_apart(ada, bob)
for h in homes: bob.land(*(bob.read(f"{h}/{p}").append("bob\n") for p in "xz"), message="bob")
time.sleep(1)
for h in homes:
    ada.land(ada.read(f"{h}/x").append("one\n"), ogv.create(f"{h}/N", "one\n"), message="1")
    ada.land(*(ada.read(f"{h}/{p}").append("two\n") for p in "Ny"), message="2")
c.admin("heal"); CONTROL and time.sleep(12)
def keep(h):
    r = (ada, bob)[int(h[1:]) % 2]
    def once():
        with contextlib.suppress(ogv.Error):
            for x in r.conflicts(h):
                if x.kind == "held_change" and any(e.message == "1" and not e.in_tree for e in x.contenders):
                    return r.decide(x, keep_all=True).saved
    return until(once, 25, 0.03)
all(list(ThreadPoolExecutor(24).map(keep, homes))) or print("some were not decided")
time.sleep(12); now = tree(ada)
split = {h: (now.get(f"{h}/N"), now[f"{h}/y"], [(x.kind, [e.message for e in x.contenders if not e.in_tree]) for x in ada.conflicts(h)]) for h in homes if ("two" in now.get(f"{h}/N", "")) != ("two" in now[f"{h}/y"])}
verdict(not split, len(split), list(split.items())[:3])
