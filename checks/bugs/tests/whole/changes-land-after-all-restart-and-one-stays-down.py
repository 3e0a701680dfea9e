"""Every node is killed, and all but one start again. Ada lands a change to two files. Then one of those two restarts on an older disk.
Wrong: the change waits for the third seat, or the second one does not. Right: it lands, and the older disk vouches for nothing."""

from storelab import *

c, left = Cluster(), ("east-1", "west-1")


def lands(text):
    try:
        ada = ogv.connect(c.url(), timeout=15)
        return ada.land(*(ada.read(path).write(text) for path in "ab"), message="Edit").saved
    except ogv.Error:
        return False


ogv.connect(c.url()).land(ogv.create("a", "0\n"), ogv.create("b", "0\n"), message="Start")
c.kill(*c.names)
shutil.copytree(c.data("west-1"), ROOT / "older")
c.start(*left)
until(lambda: all(c.metrics(it).get("serving") for it in left), 40) or unset("they do not serve")
lands("1\n") or verdict(False, "a seat that is down stops the change")

c.kill("west-1")
shutil.rmtree(c.data("west-1"))
os.rename(ROOT / "older", c.data("west-1"))
c.start("west-1")
until(lambda: c.metrics("west-1").get("serving"), 40) or unset("it does not serve")
verdict(not lands("2\n"), "an older disk has vouched for the group")
