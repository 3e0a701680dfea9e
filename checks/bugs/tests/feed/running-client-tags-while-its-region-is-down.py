"""Input: the default cluster, with one node in each of three regions. A Python program connects in west, and west's node is killed.
The program lands a file, which works, and then calls `tag`.
Wrong: after its whole timeout the call fails with "cannot connect to" west's node, and so does every repeat while that node is down.
The other two nodes are sound, `latest` is complete, and `ogv tag` with the same URL succeeds at once.
Right: the client fails over for a tag as for any other write.
CONTROL=1 kills north's node instead.
"""

# Known issue: A running Python client's `tag` fails while its region's node is down, instead of failing over to another node. [broken promise]

from storelab import *

c = Cluster()
ada = c.client("ada", "west-1", timeout=10)
ada.land(ogv.create("a", "a\n"), message="before")
ada.tag("before")
c.kill("north-1" if CONTROL else "west-1")
ada.land(ogv.create("b", "b\n"), message="after").held is False or unset("the edit did not land")
until(lambda: ada.latest() and ada.complete, 30) or unset("latest is not complete")
cli("tag", "by-command", "--url", c.url("west-1"))
errors = []
for _ in range(3):
    try:
        ada.tag("after")
        verdict(ada.at("after").read("b").text == "b\n", "tagged", errors)
    except ogv.Error as error:
        errors.append(f"{error.code}: {error}")
verdict(False, errors)
