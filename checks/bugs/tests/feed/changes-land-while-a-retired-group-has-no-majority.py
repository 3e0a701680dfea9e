"""A retired group saves nothing more, so nobody needs to ask it what it has saved.

Group 1 of six nodes is retired. Later, two of its three seats are killed.

Wrong: no change to several files lands anywhere, and `latest` is incomplete.
Right: such a change lands from every region, and `latest` is complete.
CONTROL=1 kills one seat.
"""

from storelab import *

c = Cluster(2)
c.client("ada", "east-2").land(ogv.create("f", "text\n"), message="start")
cli("cluster", "retire", c.dir, "--group", "1")
time.sleep(1.5)  # Its seats report to each other five times a second.
c.kill(*["west-2", "north-2"][CONTROL:])
for node in ("east-1", "west-1", "north-1"):
    try:
        ada = c.client("ada", node, timeout=15)
        ada.land(ogv.create(f"{node}/a", "a\n"), ogv.create(f"{node}/b", "b\n"), message="two files")
        ada.land(ada.read(f"{node}/a").write("A\n"), ada.read(f"{node}/b").write("B\n"), message="both")
        ada.latest()
    except ogv.Error as error:
        verdict(False, node, error)
    ada.complete and ada.read(f"{node}/b").text == "B\n" or verdict(False, node, "is incomplete")
verdict(True)
