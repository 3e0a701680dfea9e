"""Input: default (global) placement. North is cut off just as a program posts an edit there, which is not confirmed. Ada lands an edit of the same line in east.
Later west's node freezes too, so nothing can be saved. Eight seconds after that the cut heals. East runs all the time.
Without the fix: the late edit pushes Ada's out of the tree, and east does not hold it. Right: her edit is back within moments (concepts.md). CONTROL=1: west stays up."""

from clusterlab import *

c = Cluster("--nodes", "3")
c.fill({f"f{n}": "timeout = 30\n" for n in range(5)})
ada, bot = c.client("ada"), Http(c, "bot", "north-1")
for n in range(2 if CONTROL else 5):
    posted = bot.draft({f"f{n}": "timeout = 10\n"})
    c.admin("cut", "north")
    "error" in bot("operations", posted, wait=2) or unset("north took a write")
    ada.land(ada.read(f"f{n}").write("timeout = 60\n"), message="raise").held and unset("Ada's edit was held")
    time.sleep(4)  # Well past the two seconds in which edits may race.
    CONTROL or c.signal(signal.SIGSTOP, "west-1")
    time.sleep(8)
    c.admin("heal")
    until(lambda: len(listed(ada)) > n, 10)
    c.signal(signal.SIGCONT, "west-1")
    if not until(lambda: tree(ada)[f"f{n}"] == "timeout = 60\n", 15):
        verdict(False, f"in round {n}: {tree(ada)}, conflicts {listed(ada)}")
verdict(True, listed(ada))
