"""Every sync takes 1.2 s on all three nodes, as on shared storage that is throttled. An edit of one file lands in seconds.
Wrong: a change to two files never lands, however often it is sent, and no node has an alarm.
Right: the fault only costs time. CONTROL=1 makes a sync take 0.3 s.
"""

from storelab import *

c = Cluster()
ada = c.client("ada", timeout=45)
ada.land(*(ogv.create(path, "old\n") for path in "abc"), message="Start")
for node in c.names:
    c.inject(node, "fsync,fdatasync", f"delay_enter={300 if CONTROL else 1200}ms")
ada.land(ada.read("a").write("new\n"), message="One file")
try:
    landed = ada.land(*(it.write("new\n") for it in ada.read_many(["b", "c"])), message="Two files")
except ogv.Error as error:
    verdict(False, error, "with alarms:", c.alarms())
verdict(not landed.held, landed.op)
