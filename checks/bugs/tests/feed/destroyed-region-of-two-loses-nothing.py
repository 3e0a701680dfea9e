# Input: `global` placement on two regions. Edits are sent to east while west hears nothing. East is then destroyed, and started empty.
# Later west is down for long, and an admin accepts the risk.
# Right: no edit that was acknowledged is lost, and east writes alone only after that choice.
from storelab import *

c = Cluster(each=3, regions=("east", "west"))
east, west = ([node for node in c.names if node.startswith(it)] for it in ("east", "west"))


def lands(client, path):
    try:
        return client.land(ogv.create(path, "1\n"), message=path).saved
    except ogv.Error:
        return False


ada, hasty = c.client("ada"), c.client("ada", timeout=5)
lands(ada, "before") and hasty.latest() or unset("nothing lands")
c.signal(signal.SIGSTOP, *west)
acknowledged = ["before"] + ["during"] * lands(hasty, "during")
c.kill(*c.names)
for node in east:
    shutil.rmtree(c.data(node))
c.start(*c.names)
c.wait_ready(seconds=120) or unset("not ready")
call_disks_new(*(f"{c.dir}/nodes/{node}" for node in east))
lost = [path for path in acknowledged if run("cat", path, "--url", c.url())[0]]
bob, cy = c.client("bob", timeout=5), c.client("cy")
c.kill(*west)
by_default = lands(bob, "refused")
cli("cluster", "outlive", "machine", c.dir)
got = lost, by_default, lands(cy, "alone")
verdict(got == ([], False, True), got)
