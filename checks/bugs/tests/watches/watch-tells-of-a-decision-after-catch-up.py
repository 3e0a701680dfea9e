"""`watch --mine` never says "decided" or "removed" on a node that got the conflict and its decision while catching up.

Input: west-1 is down. Bob's edit is held against Ann's, and Cy decides for Bob's. west-1 comes back.
Wrong: going on from the token of Bob's landing, east-1 gives Bob "decided" and Ann "removed". west-1 gives neither, and says
that its notices are complete, so the watcher's token moves past them for good. A rebuilt view does the same.
Right: both nodes give both notices ("To go on later with no gap, give the last token as --after").
"""

from clusterlab import *

cluster = Cluster(*PATIENT, "--nodes", "3", "--regions", "3").as_default()
ann, bob, cy = (cluster.agent(name, cluster.url("east-1")) for name in ("ann", "bob", "cy"))
cy.land(ogv.create("f.txt", numbers(5)), ogv.create("g.txt", numbers(5)), message="base")
time.sleep(1)
cluster.kill("west-1")


def contest(path):
    bob.observe(cy.token), ann.observe(cy.token)
    stale = bob.read(path)
    ann.land(ann.read(path).replace("<2>", "ann"), message="ann")
    held = bob.land(stale.replace("<2>", "bob"), message="bob")
    assert held.held
    time.sleep(0.5)
    return held


held = contest("f.txt")
cy.observe(held.token)
assert cy.decide(cy.conflict(held.conflicts[0]), keep=held.op).saved
time.sleep(0.5)
cluster.up(*PATIENT)
time.sleep(1)
contest("g.txt")  # Any later notice, so that the watcher's token moves on.


def heard(who, node):
    updates = cluster.watched(who, held.token, "--mine", node=node)
    return sorted({it["happened"] for update in updates for it in update["notices"] if it["path"] == "f.txt"})


got = {node: {who: heard(who, node) for who in ("bob", "ann")} for node in ("east-1", "west-1")}
assert "decided" in got["east-1"]["bob"] and "removed" in got["east-1"]["ann"], got
verdict("decided" in got["west-1"]["bob"] and "removed" in got["west-1"]["ann"], f"notices of f.txt: {got}")
