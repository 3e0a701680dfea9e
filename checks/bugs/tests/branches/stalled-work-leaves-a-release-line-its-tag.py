"""A program posts an edit for a branch just as its node is cut off. Ada closes that branch, and starts a release line of the
same name from a tag. Main moves on, and the cut heals. The placement is `global`.
Wrong: the stalled edit joins the release line, and turns it into a branch that follows main and can be submitted.
Right: the release line keeps its tag, and has none of main's later work. CONTROL=1 does not post the edit.
"""

from storelab import *

c = Cluster(proxied=True)
ada, bot = c.client("ada"), Http(c, "bot", "west-1")
ada.land(ogv.create("f", "old\n"), ogv.create("g", "old\n"), message="Start")
ada.start_branch("b")
ada.tag("v1")
made = bot("drafts", {"message": "Edit", "change": [{"path": "f", "at": ada.latest(), "text": "bot\n"}]}, branch="b")
post = {"operations": bot.signed(made["operations"])}
c.wires.blocked |= {("west-1", "east-1"), ("west-1", "north-1")}
CONTROL or "error" in bot("operations", post) or unset("west took a write")
ada.close_branch("b")
ada.start_branch("b", from_tag="v1")
ada.land(ada.read("g").write("after the release\n"), message="Go on")
before = ada.latest()
c.wires.blocked.clear()
is_saved = lambda: ada.latest() != before
CONTROL or until(is_saved, 20)  # A fix may see to it that it never is.
state = lambda: ada.latest() and (ada.branch("b").base, {it.path: it.text for it in ada.on("b").checkout()})
verdict(until(lambda: state() == ("v1", {"f": "old\n", "g": "old\n"}), 8), state())
