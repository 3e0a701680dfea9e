# Known issue: While a region has nodes of both 0.2.0 and this release, `/v1/watch` on an upgraded node can answer 503. Watch at another node, or finish the upgrade. [broken promise]
# Needs version 0.2.
"""Input: a region has three nodes of 0.2.0. Ada edits 30 files, and Bob's edit of each is held. One node is upgraded.
Bob's program asks that node's `/v1/watch` what has happened since before the edits, with and without `mine` and `wait`.
Wrong: 503, however often it asks. The node puts a new kind of query to the nodes that have the other files.
Right: each answer has the conflicts of all the files. CONTROL=1 upgrades all three nodes."""

from clusterlab import *

paths = {f"f{n}" for n in range(30)}
c = Cluster("--nodes", 3, "--regions", 1, binary=OGV_0_2)
for name in ("ada", "bob"):
    c.key(name, binary=OGV_0_2)
ada, bob = Http(c, "ada", "east-1"), Http(c, "bob", "east-1")


def post(who, draft):
    answer = who("operations", draft)
    "error" in answer and unset(answer)


for path in paths:
    put(f"seed/{path}", "old\n")
cli("import", "seed", "--url", c.url(), binary=OGV_0_2)
since = bob("latest")["token"]
for path in paths:
    stale = bob.draft({path: "bob\n"})
    post(ada, ada.draft({path: "ada\n"}))
    post(bob, stale)
last = bob("latest")["token"]
for node in list(c.nodes) if CONTROL else ["east-1"]:
    c.kill(node)
    c.start(node)
    until(lambda: c.is_ready(binary=OGV_0_2), 120) or unset(f"{node} did not become ready")


def fault(query):
    status, answer = bob.ask(target("watch", {"since": since, "after": last, **query}))
    return (status, answer) if status != 200 else paths - {it["path"] for it in answer["conflicts"]}


queries = [{}, {"mine": "true"}, {"wait": "true"}, {"mine": "true", "wait": "true"}]
until(lambda: not any(map(fault, queries)), 10, 1)
faults = [(query, found) for query in queries if (found := fault(query))]
verdict(not faults, faults)
