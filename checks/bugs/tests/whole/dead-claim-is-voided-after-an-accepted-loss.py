# Input: a lone node accepted a loss some time ago. Later the machine goes down between a claim and its `Publish`, and its client does not return.
# Without the fix: the change stays `pending_change` for good. Right: a node voids it, and it is held. CONTROL=1 leaves out the earlier loss.
import threading

threading.excepthook = lambda _: None  # The relay finds the node down.
import wires
from oplab import *

c = Cluster(*ONE)
c.fill({"a": "1\n", "b": "1\n"})
P = f"{c.data('east-1')}/packs"
if not CONTROL:
    c.admin("down")
    shutil.copytree(P, f"{ROOT}/old")
    c.up()
    c.fill({"z": "lost\n"})
    time.sleep(11)
    c.admin("down")
    shutil.rmtree(P)
    os.rename(f"{ROOT}/old", P)
    c.up()
    until(lambda: c.admin("accept-loss")[1].get("lost"), 30) or unset("no alarm")
    cli("cluster", "accept-loss", c.dir, "--yes")
os.environ["OGV_URL"] = c.url()
admin = ogv.connect(c.url())
relay = wires.Relay()
ann = ogv.connect(relay.url, key=c.key("ann"), timeout=1)
ann.latest()
edits = [ann.read(p).append("2\n") for p in "ab"]


def gate(_):
    if admin.latest() != before:
        relay.answers.clear()
        c.signal(9, "east-1")
        relay.requests.clear()


before = admin.latest()
relay.before_answer = gate
try:
    ann.land(*edits, message="two")
except ogv.NotConfirmed:
    pass
c.up()
admin = ogv.connect(c.url())
kinds = lambda: [it.kind for it in admin.at(admin.latest()).conflicts()]
until(kinds, 60) or unset("no claim was saved")
verdict(until(lambda: kinds() == ["held_change"], 30), kinds())
