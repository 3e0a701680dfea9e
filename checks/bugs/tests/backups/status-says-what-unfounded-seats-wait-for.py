"""An admin starts a planned cluster without `--new-disk`, and with one machine off.
Wrong: `cluster status` only says to try again. Right: it names each node, and says what the seats wait for, as any command does."""

from storelab import *

c = Cluster(start=False)
for node in "east-1", "west-1":
    spawn(OGV, "node", f"{c.dir}/nodes/{node}", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
until(lambda: all(c.metrics(it).get("alarms") for it in ("east-1", "west-1")), 40) or unset(
    "there is no alarm"
)
status = execute("cluster", "status", c.dir, "--timeout", "3")
listing = execute("ls", "--url", c.url(), "--timeout", "3")
said = lambda node: next((line for line in status.stderr.splitlines() if node in line), "")
verdict(
    (status.returncode, listing.returncode) == (75, 75)
    and all("--new-disk" in it for it in (said("east-1"), said("west-1"), listing.stderr))
    and said("north-1") not in ("", said("east-1")),
    status.stderr,
    listing.stderr,
)
