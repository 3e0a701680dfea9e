"""A seat that has been ready, and has acknowledged a write, is not blank at its next start.

A new regional cluster of two nodes gets ready, and a land is acknowledged. At once both are killed, and east starts again.

Wrong: east had not yet noted on its disk that it is no longer blank. It stays `starting` for as long as west is down.
Right: it serves.
CONTROL=1 waits 3 s before the kill.
"""

from storelab import *

c = Cluster(regions=("east", "west"), placement="regional")
c.client("bob").land(ogv.create("f", "text\n"), message="start")
CONTROL and time.sleep(3)
c.kill(*c.names)
c.start("east-1")
verdict(until(lambda: c.health("east-1") in ("ready", "recovering"), 30), c.health("east-1"))
