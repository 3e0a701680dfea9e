"""Six nodes form two groups. One node is down, and another seat of its group is killed and started again on its own disk.
Wrong: no change to several files lands, nor a delete, for as long as the first stays down. Right: they land from every region.
With the argument `all`, every node is killed, and all but one are started again. CONTROL=1 leaves the restart out."""

from clusterlab import *

c = Cluster("--nodes", "6")
c.fill({f"{name}{n}": "old\n" for name in "abcd" for n in range(3)})
let_seats_meet()
clients = [c.client(f"ann{n}", node, timeout=10) for n, node in enumerate(("east-2", "west-2", "north-2"))]
c.kill("north-1")
restarted = [] if CONTROL else [it for it in c.nodes if it != "north-1"] if "all" in sys.argv else ["west-1"]
c.kill(*restarted), c.start(*restarted)
serving = lambda: [it["health"] in ("ready", "recovering") for it in c.status().values()].count(True) == 5
until(serving, 60) or unset("the nodes did not start")


def attempt(repo, n, make):
    """Three tries of 10 s."""
    for _ in range(3):
        try:
            repo.land(*make(repo, n), message="work")
            return "landed"
        except ogv.Error as error:
            last = f"{error.code}: {error}"
    return last


KINDS = {
    "one file": lambda repo, n: [repo.read(f"a{n}").append("new\n")],
    "two files": lambda repo, n: [repo.read(f"{name}{n}").append("new\n") for name in "bc"],
    "a delete": lambda repo, n: [repo.read(f"d{n}").delete()],
}
with ThreadPoolExecutor(9) as pool:
    tries = {kind: [pool.submit(attempt, it, n, KINDS[kind]) for n, it in enumerate(clients)] for kind in KINDS}
got = {kind: [it.result() for it in each] for kind, each in tries.items()}
got["one file"] == ["landed"] * 3 or unset(f"not even edits of one file land: {got}")
counts = {kind: f"{each.count('landed')} of 3 regions" for kind, each in got.items()}
errors = {it for each in got.values() for it in each} - {"landed"}
verdict(not errors, counts, errors or "", {name: it["health"] for name, it in c.status().items()})
