"""Input: default (global) placement, and `f=all`. North is cut off, just as a program posts an edit there that deletes an entry of the list.
Ada then lands a change to that entry in east. Five seconds later the cut heals.
Without the fix: nodes hold no late edit of a list, and keep only insertions. Her change stays out of the tree.
Right: her entry is in the list, whatever becomes of the late edit."""

from clusterlab import *

c = Cluster()
lists = [f"f{n}" for n in range(10)]
c.fill({".ogvrules": "f*=all\n"} | dict.fromkeys(lists, "one\ntwo\nthree\n"))
ada, bot = c.client("ada"), Http(c, "bot", "north-1")
# North seals the edit only if it comes within 750 ms of the cut.
for path in lists:
    until(lambda: bot("latest").get("complete"), 60) or unset("the cut did not heal")
    posted = bot.draft({path: "one\nthree\n"})
    c.admin("cut", "north")
    if "error" not in bot("operations", posted, wait=4):
        unset("north took a write")
    if ada.land(ada.read(path).replace("two", "ada"), message="landed").held:
        unset("Ada's edit was held")
    time.sleep(5)
    c.admin("heal")
    if until(lambda: c.is_ready() and ada.latest() and "bot" in [it.author for it in ada.log(path)], 15):
        verdict(until(lambda: "ada" in tree(ada)[path], 10), tree(ada), listed(ada))
unset("no late edit was saved")
