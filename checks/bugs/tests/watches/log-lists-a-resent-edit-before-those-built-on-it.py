"""Wrong answer: once a retry has been saved a second time, the log lists an edit as newer than the edits that were built on it.
A file's newest entry is then not its newest edit, and a read just after that edit shows the two later ones.

Promise (CHANGELOG.md; docs/commands.md, "Names and paths"): `log` lists operations in the order in which they entered the tree,
and an operation's id names "the state just after it". Only older work may join that state.

Steps: `regional` placement, and west is cut off. A program posts an edit in east, where it lands, and Ada edits that line twice more.
The program has missed its answer, and posts the same operation in west, as docs/http.md tells it to. The cut heals.
CONTROL=1 leaves the second post out. Under load the same was seen with `global` placement, when a frozen node woke and saved its copy.
"""

from clusterlab import *

confine()
c = Cluster("--placement", "regional")
ada = c.fill({"limit": "0\n", "other": "old\n"})
east, west = c.http("bot", "east-1"), c.http("bot", "west-1")
until(lambda: "error" not in west("file", path="limit"), 30) or unset("west lacks the file")
c.admin("cut", "west")
for _ in range(5):
    ada.land(ada.read("other").append("more\n"), message="Other work")
post = west.draft({"limit": "1\n"})
"error" in east("operations", post) and unset("east took no write")
until(lambda: ada.read("limit").text == "1\n", 30) or unset("Ada does not see the edit")
for n in (2, 3):
    ada.land(ada.read("limit").write(f"{n}\n"), message=f"Set {n}")
CONTROL or until(lambda: "error" not in west("operations", post), 60) or unset("west took no write")
c.admin("heal")
until_healed(ada)

log = cli("log", "limit", "--url", c.url())["operations"]
order, whole = [it["message"] for it in log], [it.message for it in ada.log(limit=3)]
then = cli("cat", "limit", "--at", log[order.index("edit")]["op"], "--url", c.url())["text"]
right = ["Set 3", "Set 2", "edit"]
verdict(order[:3] == whole == right and then == "1\n", "the file's log:", order, "; the whole log:", whole, "; just after `edit`:", repr(then))
