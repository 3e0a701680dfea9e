# Known issue: If you page through the log while shards move, a change that was sent again can be listed twice. Drop repeated ids. [wrong answer]
"""Harm: wrong answer. While shards move, the pages of the log at an exact token list changes two or three times, and in the wrong place.
Promise: a read at an exact token has one answer on any node at any time (concepts.md). All pages of a listing show one cut (http.md).
Steps: two regions of three nodes. Some changes to two files are held, as all nodes are killed. They land when they are sent again, after
much other work. Then `cluster rebalance` runs, with every node up, and clients page through the log at one token.
Wrong: some listings have a change again where it was first saved. Right: each is the same as before. CONTROL=1 moves no shard.
Cause: `search_here` (node/src/query/log.rs) ignores `shards`. A node that answers for shards which it is losing also gives the rows of
those that it is gaining, and its backfill has not yet reached those changes' `Publish`."""

from clusterlab import *

c = Cluster("--nodes", "6", "--regions", "2", "--round-trips", "100").as_default()
agents = [c.client("bob", timeout=3) for _ in range(24)]
pair = lambda n: (ogv.create(f"{name}{n}", "text\n") for name in "ab")
changes = [agent.sign(*pair(n), message=str(n)) for n, agent in enumerate(agents)]
with ThreadPoolExecutor(len(agents)) as pool:
    for agent, change in zip(agents, changes):
        pool.submit(agent.send, change), time.sleep(0.01)
    c.kill(*c.nodes)
c.up("--round-trips", "0")
bob = c.client("bob")
until(lambda: bob.latest() and len(bob.conflicts()) > 3, 20) or unset("too few changes are held")
cli("bench", "--setup-only", "--files", 30_000, "--clients", 64, "--rate", 100)
any(bob.send(change).held for change in changes) and unset("a change has not landed")
token, callers = bob.latest(), [c.http("bob", node) for node in c.nodes]


def listing(caller):
    found, cursor = [], None
    while "error" not in (page := caller("log", at=token, limit=12, cursor=cursor, author="bob")):
        found += [it["message"] for it in page["items"]]
        if not (cursor := page["next"]):
            return found


before, wrong = until(lambda: listing(callers[0]), 30) or unset("no log"), []
for drain in ("east-1", "east-3", "east-1", "east-3")[: 1 if CONTROL else 4]:
    command = ["sleep", 8] if CONTROL else [OGV, "cluster", "rebalance", c.dir, "--drain", drain]
    moving = spawn(*command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def keep_listing(caller):
        while moving.poll() is None and not wrong:
            (now := listing(caller)) in (None, before) or wrong.append(now)

    with ThreadPoolExecutor(len(callers)) as pool:
        list(pool.map(keep_listing, callers))
    wrong and verdict(False, f"the log has {len(before)} changes, and its pages gave {len(wrong[0])}:", *wrong[0])
verdict(True)
