"""A new `regional` cluster has a node in each of three regions. East and west start on marked disks, and north does not.
Wrong: an edit lands, but a change to two files is never confirmed. Right: both land. CONTROL=1 starts north too."""

from storelab import *

c = Cluster(placement="regional", start=False)
started = c.names if CONTROL else c.names[:2]
c.start(*started)
until(lambda: all(c.health(it) in ("ready", "recovering") for it in started), 40) or unset("they do not serve")
repo = ogv.connect(c.url(), timeout=15)
repo.land(ogv.create("one", "text\n"), message="One file")
try:
    verdict(not repo.land(*(ogv.create(it, "text\n") for it in "ab"), message="Two files").held)
except ogv.Error as error:
    verdict(False, error, c.alarms())
