# Input: in a new cluster the founder grants a second admin, who revokes the founder's key. Later an agent lands a stale edit. No fault.
# The bug was: "not confirmed", however often it is sent, with an alarm, until an admin runs `cluster upgrade`. The nodes' own grant was signed by the founder and never saved.
# Right: the edit is held, as it is when the founder's key stays (CONTROL=1). Revoking a key stops only it and its agents.
from clusterlab import *

cluster = Cluster()
url = cluster.urls()["east"]
cli("key", "new", ROOT / "second", "--name", "second", "--admin", "--url", url)
second = ("--key", ROOT / "second", "--url", url)
CONTROL or cli("key", "revoke", "admin", *second)
for name in ("ann", "bob"):
    cli("key", "new", ROOT / name, "--name", name, "--agent", *second)
ann, bob = (ogv.connect(url, key=ROOT / name, timeout=10) for name in ("ann", "bob"))
bob.observe(ann.land(ogv.create("f", "1\n"), message="Start").token)
old = bob.read("f")
ann.land(ann.read("f").write("ann\n"), message="Ann")
time.sleep(1)
try:
    verdict(bob.land(old.write("bob\n"), message="Bob").held, "held")
except ogv.NotConfirmed as error:
    verdict(False, error)
