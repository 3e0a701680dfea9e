"""A seat of group 1 is killed, and the group is then retired. Later a second of its three seats is killed.
Wrong: no change to several files lands. Right: it lands, as the group saves nothing more. `CONTROL=1` leaves the second seat running."""

# Known issue: A retired group still needs its majority, if a seat has been down since before it was retired. Without that, no change to several files lands. Start or replace a seat. [crash or hang]

from storelab import *

c = Cluster(2)
c.client("ada", "east-2").land(ogv.create("a", "a\n"), ogv.create("b", "b\n"), message="Start")
let_seats_meet()
c.kill("north-2")
cli("cluster", "retire", c.dir, "--group", "1", "--timeout", "60")
time.sleep(1.5)  # Its seats report to each other five times a second.
CONTROL or c.kill("west-2")
try:
    ada = c.client("ada", timeout=8)
    ada.land(ada.read("a").write("A\n"), ada.read("b").write("B\n"), message="Both")
except ogv.Error as error:
    verdict(False, error)
verdict(ada.read("b").text == "B\n")
