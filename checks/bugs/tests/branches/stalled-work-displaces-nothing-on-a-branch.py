"""A program posts an edit for a branch just as its node is cut off, and is told that it is not confirmed. Seconds later Ada
lands on the same line of that branch, in another region. After five more seconds the cut heals.
Wrong: the stalled edit pushes Ada's into a conflict, for good, and nobody tells her. Right: hers stays, as it does on main.
CONTROL=1 does not post the edit.
"""

# Known issue: If an edit to a branch stalls in a fault, it pushes newer work on its lines into a conflict, and nobody is told. After a fault, run `ogv conflicts --branch NAME`. [broken promise]

from storelab import *

c = Cluster(proxied=True)
ada, bot = c.client("ada"), Http(c, "bot", "west-1")
ada.land(ogv.create("f", "old\n"), ogv.create("g", "old\n"), message="Start")
ada.start_branch("b")
made = bot("drafts", {"message": "Edit", "change": [{"path": "f", "at": ada.latest(), "text": "bot\n"}]}, branch="b")
post = {"operations": bot.signed(made["operations"])}
c.wires.blocked |= {("west-1", "east-1"), ("west-1", "north-1")}
CONTROL or "error" in bot("operations", post) or unset("west took a write")
work = ada.on("b")
for path in "gf":
    work.land(work.read(path).write("ada\n"), message="Edit").held and unset("Ada's edit was held")
time.sleep(5)
before = ada.latest()
c.wires.blocked.clear()
is_saved = lambda: ada.latest() != before
CONTROL or until(is_saved, 20)  # A fix may see to it that it never is.
verdict(until(lambda: ada.latest() and work.read("f").text == "ada\n", 10), repr(work.read("f").text))
