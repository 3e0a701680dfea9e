"""On nine sound nodes, Bob has 30 edits held in one conflict. He runs `watch(mine=True)` from a token before the first.

Wrong: only 16 of them get a notice.
What is right: each held edit has a notice, however the watch is called.
"""

import ogv
from clusterlab import *

cluster = Cluster("--nodes", "9")
url = cluster.urls()["east"]
ada, bob = cluster.agent("ada", url), cluster.agent("bob", url)
start = ada.land(ogv.create("f", "one\n"), message="start").token
stale = ada.read("f")
bob.observe(ada.land(stale.write("ada\n"), message="first").token)
edits = [bob.land(stale.write(f"bob {n}\n"), message="stale") for n in range(30)]
assert all(edit.held for edit in edits)
counts = {}
for timeout in (0, 3):
    heard = {
        notice.op
        for update in bob.watch(mine=True, after=start, timeout=timeout)
        for notice in update.notices
    }
    counts[timeout] = sum(edit.op in heard for edit in edits)
verdict(set(counts.values()) == {30}, f"notices for the 30 held edits, by the watch's timeout: {counts}")
