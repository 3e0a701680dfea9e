"""An edit that has stalled gives way to later work, although every node has restarted since.

West-1 seals a program's edit just as it is cut off. Ada then lands an edit of that line, which she had signed earlier.
Seconds later all nodes are killed, and start again with the partition healed.

Wrong: the late edit pushes Ada's out of the tree for good.
Right: hers is back within moments.
CONTROL=1 kills no node.
"""

from storelab import *

c = Cluster(proxied=True)
ada, bot = c.client("ada"), Http(c, "bot", "west-1")
ada.land(ogv.create("f", "old\n"), message="start")
change = ada.sign(ada.read("f").write("ada\n"), message="edit")
time.sleep(1.1)  # Of two rivals, the one that was signed in a later second wins.
post = {"operations": bot.draft(change=[{"path": "f", "at": ada.latest(), "text": "bot\n"}])}
c.wires.blocked |= {("west-1", "east-1"), ("west-1", "north-1")}
"error" in bot("operations", post) or unset("west took a write")
ada.send(change).held and unset("Ada's edit was held")
time.sleep(4)  # Well past the two seconds in which edits may race.
restarted = [] if CONTROL else c.names
c.kill(*restarted)
c.wires.blocked.clear()
c.start(*restarted)
until(lambda: ada.latest() and list(ada.conflicts()), 30) or unset("the program's edit was not sealed")
verdict(until(lambda: ada.latest() and ada.read("f").text == "ada\n", 15), ada.read("f").text)
