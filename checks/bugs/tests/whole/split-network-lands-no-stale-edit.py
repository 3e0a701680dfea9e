# Runs alone: six nodes behind proxies do not start in time on a busy machine.
"""Input: default (global) placement, six nodes. east-2 and west-2, which are most of one replica group, are cut off from the other four.
Ada lands edits in the larger part. Five seconds later Bob sends stale edits of the same lines to east-2. The network heals.
Happens: Bob is told that his have landed. After the heal they are held.
Right: his are held or refused at once, and hers stay. CONTROL=1: no split."""

from concurrent.futures import ThreadPoolExecutor

from storelab import *

c = Cluster(each=2, proxied=True)
paths = [f"f{n}" for n in range(24)]
repo = c.client("founder")
start = create_apart(repo, {path: "old\n" for path in paths})
time.sleep(1.1)  # An edit outranks what it builds on only from the next second.
ada, bob = Http(c, "ada", "east-1"), Http(c, "bob", "east-2")
drafts = {
    who: {path: who.draft(change=[{"path": path, "at": start, "text": text}]) for path in paths}
    for who, text in ((ada, "ada\n"), (bob, "bob\n"))
}


def landed_by(who):
    post = lambda path: told(who("operations", {"operations": drafts[who][path], "outcome": True}, wait=4))
    with ThreadPoolExecutor(len(paths)) as pool:
        return [path for path, word in zip(paths, pool.map(post, paths)) if word == "landed"]


if not CONTROL:
    apart = ("east-2", "west-2")
    c.wires.blocked = {(a, b) for a in c.names for b in c.names if (a in apart) != (b in apart)}
time.sleep(3)
first = landed_by(ada)
time.sleep(5)  # Well past the two seconds in which edits may race.
stale = [path for path in landed_by(bob) if path in first]
time.sleep(3)
c.wires.blocked = set()
until(lambda: repo.latest() and repo.complete, 30) or unset("the network did not heal")
time.sleep(5)  # For nodes to hold late edits.
out = lambda: repo.latest() and {it.path: it.text for it in repo.read_many(first) if it.text != "ada\n"}
until(lambda: not out(), 10)
verdict(not stale and not out(), f"Ada landed {len(first)}, and Bob {len(stale)} of the same. Not hers now: {out()}")
