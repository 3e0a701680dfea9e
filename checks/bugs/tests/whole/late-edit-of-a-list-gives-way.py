"""Input: default (global) placement, and `f=all`. North is cut off, just as a program posts an edit there that deletes an entry of the list.
Ada then lands a change to that entry in east. Five seconds later the cut heals.
Without the fix: nodes hold no late edit of a list, and keep only insertions. Her change stays out of the tree.
Right: her entry is in the list, whatever becomes of the late edit."""

from clusterlab import *

c = Cluster()
c.fill({".ogvrules": "f=all\n", "f": "one\ntwo\nthree\n"})
ada, bot = c.client("ada"), Http(c, "bot", "north-1")
posted = bot.draft({"f": "one\nthree\n"})
c.admin("cut", "north")
if "error" not in bot("operations", posted, wait=4):
    unset("north took a write")
if ada.land(ada.read("f").replace("two", "ada"), message="landed").held:
    unset("Ada's edit was held")
time.sleep(5)
before = ada.latest()
c.admin("heal")
until(lambda: c.is_ready() and ada.latest() != before, 15) or unset("the late edit was not saved")
verdict(until(lambda: "ada" in tree(ada)["f"], 10), tree(ada), listed(ada))
