"""A write that is sent after `protect` has succeeded obeys the rule, also at a node that has missed it.

A firewall resets the connections of west-2, which has no seat, to the other nodes. So `protect src` succeeds without it at once.
Ada, who reaches only west-2, then sends a new file in `src`. The partition heals a moment later.

Wrong: her file lands unreviewed.
Right: it is refused.
CONTROL=1 has no partition.
"""

from storelab import *

c = Cluster(each=(1, 2, 1), proxied=True)
admin, ada = ogv.connect(c.url()), c.client("ada", "west-2")
ada.land(ogv.create("src/old", "text\n"), message="start")
change = ada.sign(ogv.create("src/new", "unreviewed\n"), message="direct")
others = ("east-1", "west-1", "north-1")
cut = {pair for it in others for pair in ((it, "west-2"), ("west-2", it)) if not CONTROL}
c.wires.blocked |= cut
protect = spawn(OGV, "protect", "src", "--url", c.url())
until(lambda: (cut and c.wires.reset("west-2")) or protect.poll() is not None, 60, 0.01)
protect.poll() == 0 or unset("the rule was not confirmed")
c.wires.blocked |= {("client", it) for it in others}
threading.Timer(0.2, c.wires.blocked.difference_update, [cut]).start()
try:
    said = ada.send(change)
except ogv.Error as error:
    said = error
c.wires.blocked.clear()
until_healed(admin)
verdict([it.path for it in admin.ls()] == ["src/old"], said)
