# Input: Ann deletes a file. Bob's stale edit of line 2 is held. Cy keeps it, undoes that decision, and drops it. Then Dan's stale edit of line 5 is kept.
# Wrong: the restored file has Bob's line, which was undone and dropped, and lacks line 2. The undo listed nothing under `left`.
# Right: 1 2 3 4 dan 6, as when Bob's edit is dropped without having been kept first (CONTROL=1).
from clusterlab import *

cluster = Cluster("--nodes", "1")
url = cluster.urls()["east"]
ann, bob, cy, dan = (cluster.agent(name, url) for name in ("ann", "bob", "cy", "dan"))
ann.land(ogv.create("f", "1\n2\n3\n4\n5\n6\n"), message="Start")
bob.latest(), dan.latest()
bobs, dans = bob.read("f"), dan.read("f")
ann.land(ann.read("f").delete(), message="Delete")
held = bob.land(bobs.replace("2\n", "bob\n"), message="Bob")
cy.latest()
if not CONTROL:
    assert not cy.undo(cy.decide(cy.conflicts()[0], keep=held.op).op).left
assert [lost.author for lost in cy.decide(cy.conflicts()[0], drop=True).dropped] == [
    "bob"
] and not cy.conflicts()
held = dan.land(dans.replace("5\n", "dan\n"), message="Dan")
cy.latest()
cy.decide(cy.conflicts()[0], keep=held.op)
text = cy.read("f").text
verdict(text == "1\n2\n3\n4\ndan\n6\n", text.split())
