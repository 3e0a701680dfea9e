"""Two replicas list different conflicts at one token, depending on what one of them had in its cache.

Input: a small cache (OGV_CACHE_MIB=1), and files that do not stay in it. While west is cut off, each file gets a conflict, a token is
taken, and the conflicts are decided. Readers in west keep reading the files while the cut heals.
Wrong: `conflicts --at TOKEN` lists them all in east, and only some in west. Reading those files at that token
in west does show them. A read has stashed the file as it is after the decision, so the index never learns that it was contested.
Right: both regions list the same conflicts.
"""

import random
import threading

from clusterlab import *

os.environ["OGV_CACHE_MIB"] = "1"
cluster = Cluster(*PATIENT, "--nodes", "3", "--regions", "3").as_default()
ann, bob = cluster.agent("ann", cluster.url("east-1")), cluster.agent("bob", cluster.url("east-1"))
paths, dice = [f"f{n}.txt" for n in range(12)], random.Random(1)
for path in paths:
    ann.land(
        ogv.create(path, numbers(5) + "".join(dice.randbytes(50).hex() + "\n" for _ in range(3000))),
        message="base",
    )
reader, is_done = cluster.agent("cy", cluster.url("west-1")), False
reader.observe(ann.token), bob.observe(ann.token)
reader.read_many(paths)
cli("cluster", "cut", cluster.dir, "west")
time.sleep(1)
for path in paths:
    stale = bob.read(path, 0, 5)
    ann.land(ann.read(path, 0, 5).replace("<2>", "ann"), message="ann")
    assert bob.land(stale.replace("<2>", "bob"), message="bob").held
token = bob.token
time.sleep(0.3)
for conflict in bob.conflicts():
    assert bob.decide(conflict, drop=True).saved


def keep_reading(path):
    for _ in range(100_000):
        if is_done:
            return
        reader.read(path, 0, 1)


threads = [threading.Thread(target=keep_reading, args=(path,), daemon=True) for path in paths]
[thread.start() for thread in threads]
cli("cluster", "heal", cluster.dir)
for _ in range(100):
    if "error" not in cluster.get("cy", "file", "west-1", path=paths[0], end=1, after=bob.token):
        break
time.sleep(1)
is_done = True
[thread.join() for thread in threads]
listed = {
    name: sorted(
        it["path"] for it in cli("conflicts", "--at", token, "--url", cluster.url(name))["conflicts"]
    )
    for name in ("east-1", "west-1")
}
assert listed["east-1"] == sorted(paths), listed
verdict(
    listed["west-1"] == listed["east-1"],
    f"at one token, east lists {len(listed['east-1'])} conflicts and west {len(listed['west-1'])}",
)
