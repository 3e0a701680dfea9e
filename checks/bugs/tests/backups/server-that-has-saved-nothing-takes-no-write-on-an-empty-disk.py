"""A new server is killed before it has saved anything, and starts before its volume is mounted.
Wrong: it takes writes, which the volume will hide. Right: it takes none. `CONTROL=1` leaves the volume mounted."""

from storelab import *

c = Cluster(regions=("east",))
c.kill("east-1")
CONTROL or os.rename(c.data("east-1"), ROOT / "volume")
c.start("east-1")
until(lambda: c.health("east-1") == "ready" or c.metrics("east-1").get("alarms"), 60) or unset("no start")
put("files/second", "text\n")
written = execute("import", "files", "--url", c.url(), "--timeout", "5")
verdict(written.returncode == (0 if CONTROL else 75), written.returncode, written.stderr)
