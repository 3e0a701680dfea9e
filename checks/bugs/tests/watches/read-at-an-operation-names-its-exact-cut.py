"""A read at an operation says which cut it has read, and that cut never changes.

West-1 seals Bob's file just as it is cut off, so that is not saved. Ada lands a file in the east, and lists the tree at her
operation. The partition heals, and Bob's pack is saved. It is older than hers, so the state at her operation may gain it.

Wrong: the first read's token gives another tree, or two trees have one token, or the second lacks something.
CONTROL=1 has no partition.
"""

from storelab import *

c = Cluster(proxied=True)
ada, bob = c.client("ada"), Http(c, "bob", "west-1")
post = {"operations": bob.draft(create=[{"path": "bob", "text": "text\n"}])}
for other in () if CONTROL else ("east-1", "north-1"):
    c.wires.blocked.add(("west-1", other))
bob("operations", post)
op = ada.land(ogv.create("ada", "text\n"), message="add").op
paths = lambda at: {it.path for it in ada.at(at).ls()}


def reads():
    """By Python, HTTP and the command line: the token, and the paths."""
    exact, web, shell = ada.at(op), Http(c, "ada", "east-1")("list", at=op), cli("ls", "--at", op, "--url", c.url())
    listed = [(it["token"], {file["path"] for file in it.get("items", it.get("files"))}) for it in (web, shell)]
    return [(exact.token, {it.path for it in exact.ls()}), *listed]


first = reads()
c.wires.blocked.clear()
until(lambda: "bob" in paths(ada.latest()), 30) or unset("Bob's file was not sealed")
second = reads()
is_exact = all(paths(token) == files for token, files in first + second)
verdict(is_exact and all({"ada"} <= one[1] <= two[1] for one, two in zip(first, second, strict=True)), first, second)
