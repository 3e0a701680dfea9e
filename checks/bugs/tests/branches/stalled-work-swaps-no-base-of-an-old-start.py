"""As stalled-work-leaves-a-release-line-its-tag.py, but the release line's start is signed as 0.4.0 did, with no count in a nonce.
Wrong: after the heal it reads as a branch that follows main.
Right: it keeps its tag, or refuses reads and lands, and can be closed. A tag from before the heal has its tree. CONTROL=1 posts no edit."""

import guards
from storelab import *

c = Cluster(proxied=True)
ada, bot = c.client("ada"), Http(c, "bot", "west-1")
ada.land(ogv.create("f", "old\n"), ogv.create("g", "old\n"), message="Start")
ada.start_branch("b")
v1 = bytes.fromhex(cli("tag", "v1", "--url", c.url())["op"])
made = bot("drafts", {"message": "Edit", "change": [{"path": "f", "at": ada.latest(), "text": "bot\n"}]}, branch="b")
c.wires.blocked |= {("west-1", "east-1"), ("west-1", "north-1")}
CONTROL or "error" in bot("operations", {"operations": bot.signed(made["operations"])}) or unset("west took a write")
ada.close_branch("b")


def start(w):
    w.number(15), w.string("b"), w.number(2)
    w.number(0), w.maybe(v1, w.parent), w.number(0), w.number(0)


east = Http(c, "ada", "east-1")
east.cluster = c
welcome = east("welcome")
c.repository, east.grant = bytes.fromhex(welcome["repository"]), bytes.fromhex(welcome["you"]["grant"])
saved = east("operations", {"operations": [guards.Key.sign(east, start, format=3)]}, after=ada.latest())
"error" not in saved or unset(saved)
ada.latest()
stale = ada.on("b").read("g")
ada.on("b").tag("v1.0")
ada.land(ada.read("g").write("after the release\n"), message="Go on")
before = ada.latest()
c.wires.blocked.clear()
CONTROL or until(lambda: ada.latest() != before, 20) or unset("the stalled edit was not saved")
files = lambda repo: {it.path: it.text for it in repo.checkout()}
released, got = {"f": "old\n", "g": "old\n"}, []
for call in (lambda: files(ada.on("b")), lambda: ada.on("b").land(stale.write("old\nfix\n"), message="Fix").held):
    try:
        got.append(call())
    except ogv.Error as error:
        got.append(error.code)
ada.close_branch("b")
verdict(got in ([released, False], ["ambiguous"] * 2) and files(ada.at("v1.0")) == released, got)
