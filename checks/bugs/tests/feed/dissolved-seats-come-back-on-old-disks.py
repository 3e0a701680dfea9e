"""A cluster grows, and its first group is dissolved. Those seats are put back on snapshots from before, start while the rest
is down, and each confirms a whole change. Then the rest starts.
Right: there is an alarm, and `accept-loss` saves all that work again. `verify` passes once the seats' disks are wiped."""

from clusterlab import *

c, old, rest = revive_dissolved_seats()
for name in old:
    ada = c.client("ada", name, timeout=60)
    ada.latest()
    ada.land(ada.read("a").append(f"{name}\n"), ogv.create(name, "new\n"), message="Late")
wanted = {"a": "0\n" + "".join(f"{name}\n" for name in old), "b": "b\n"} | dict.fromkeys(old, "new\n")

c.start(*rest)
accepted = accept_the_loss(c)
c.kill(*old)
for name in old:
    shutil.rmtree(c.data(name))
c.up()
until(c.is_ready, 90) or verdict(False, accepted, c.status())
files = tree(c.client("ada", rest[0], timeout=60))
verdict(files == wanted and run("verify", "--every-region", "--url", c.url(rest[0]))[0] == 0, files, accepted)
