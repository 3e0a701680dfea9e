"""Input: default (global) placement. North is cut off. An HTTP program posts an edit to its node there, and is told
that it is not confirmed. Ten seconds later, Ada lands an edit of the same line in east. Ten seconds after that the
cut heals.
Happens: north's node had sealed the edit just after the partition. At the heal it is saved with no new check, and pushes
Ada's edit out of the tree until another node has held it, which takes about a round trip.
Right: Lasting. Ada's edit stays, and the late one is held. The docs allow late displacement only for `regional`."""

from clusterlab import *

c = Cluster()
c.fill({"f": "timeout = 30\n"})
ada, bot = c.client("ada"), Http(c, "bot", "north-1")
posted = bot.draft({"f": "timeout = 10\n"})
c.admin("cut", "north")
answer = bot("operations", posted, wait=4)
if "error" not in answer:
    unset(f"north took a write: {answer}")
print("the program was told:", answer["error"]["code"])
time.sleep(10)
landed = ada.land(ada.read("f").write("timeout = 60\n"), message="raise")
if landed.held:
    unset("Ada's edit was held")
time.sleep(10)
print("10 s after Ada landed:", tree(ada))
c.admin("heal")
until(lambda: listed(ada), 15)
verdict(tree(ada) == {"f": "timeout = 60\n"}, f"after the heal {tree(ada)}, conflicts {listed(ada)}")
