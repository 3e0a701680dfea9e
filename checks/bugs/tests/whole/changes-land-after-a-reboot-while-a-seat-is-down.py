# Known issue: If one seat is down and the machine or container of another restarts, changes to several files are refused, though a majority is up. Start or replace the first. [crash or hang]
"""One seat is down, and the machine of another is rebooted, so that it has no tally. journal/restarting-without-a-seat.md shows why
no node can tell this from a disk that was put back.
Wrong: no change to two files lands. Right: it does. CONTROL=1 keeps the machine's memory."""

from storelab import *

c = Cluster()
create_apart(c.client("ada"), {it: "old\n" for it in "ab"})
c.kill("north-1", "west-1")
CONTROL or clear_memory(c.data("west-1"))
c.start("west-1")
until(lambda: c.health("west-1") == "recovering", 40) or unset("west does not serve")
try:
    ada = c.client("ada", timeout=10)
    ada.land(*(ada.read(it).write("new\n") for it in "ab"), message="Two files")
except ogv.Error as error:
    verdict(False, error)
verdict(True)
