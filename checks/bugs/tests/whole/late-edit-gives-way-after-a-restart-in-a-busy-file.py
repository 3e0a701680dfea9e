"""An edit that has stalled gives way to later work after a restart, also if that is not the file's last edit.

West-1 seals a program's edit just as it is cut off. Ada then lands an edit of that line, which she had signed earlier,
and adds a line at the end. Seconds later all nodes are killed, and start again with the partition healed.

Wrong: the late edit pushes Ada's first out of the tree for good.
Right: hers is back within moments.
CONTROL=1 leaves out her second edit.
"""

from storelab import *

c, rest = Cluster(proxied=True), "1\n2\n3\n4\n5\n"
ada, bot = c.client("ada"), Http(c, "bot", "west-1")
ada.land(ogv.create("f", "old\n" + rest), message="start")
change = ada.sign(ada.read("f").write("ada\n" + rest), message="edit")
time.sleep(1.1)  # Of two rivals, the one that was signed in a later second wins.
post = {"operations": bot.draft(change=[{"path": "f", "at": ada.latest(), "text": "bot\n" + rest}])}
c.wires.blocked |= {("west-1", "east-1"), ("west-1", "north-1")}
"error" in bot("operations", post) or unset("west took a write")
ada.send(change).held and unset("Ada's edit was held")
CONTROL or ada.land(ada.read("f").append("more\n"), message="another line")
time.sleep(5)  # Well past the two seconds in which edits may race.
c.kill(*c.names)
c.wires.blocked.clear()
c.start(*c.names)
until(lambda: ada.latest() and list(ada.conflicts()), 30) or unset("the program's edit was not sealed")
verdict(until(lambda: ada.latest() and ada.read("f").text.startswith("ada\n"), 15), repr(ada.read("f").text))
