"""One operation names one tree.

West-1 seals Bob's file just as it is cut off, so that is not saved. Ada lands a file in the east, and lists the tree at her
operation. The partition heals, Bob's pack is saved, and she lists that tree again.

Wrong: only the second list has Bob's file, though the first was complete.
Right: they are equal.
CONTROL=1 has no partition.
"""

# Known issue: A read at an operation or a time can later gain older work that was stalled or cut off. Read at a token or a tag to be exact. [wrong answer]

from storelab import *

c = Cluster(proxied=True)
ada, bob = c.client("ada"), Http(c, "bob", "west-1")
post = {"operations": bob.draft(create=[{"path": "bob", "text": "text\n"}])}
for other in () if CONTROL else ("east-1", "north-1"):
    c.wires.blocked.add(("west-1", other))
bob("operations", post)
op = ada.land(ogv.create("ada", "text\n"), message="add").op
paths = lambda at: {it.path for it in ada.at(at).ls()}
first = paths(op)
c.wires.blocked.clear()
until(lambda: "bob" in paths(ada.latest()), 30) or unset("Bob's file was not sealed")
verdict(first == paths(op), first, paths(op))
