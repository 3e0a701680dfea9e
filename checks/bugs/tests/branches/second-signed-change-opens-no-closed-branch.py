"""Bob signs two changes on a branch. Ada closes it, and then he sends both, in order.
Wrong: the first is refused, but the second lands, and the branch is open again with only that. The node takes a work for late
only if its number is below the next, and Bob's session has counted past the close. Right: "a land on it is refused".
`CONTROL=1` signs one."""

from clusterlab import *

c = Cluster(*ONE).as_default()
ada = c.client("ada")
ada.start_branch("b")
bob = c.client("bob").on("b")
changes = [bob.sign(ogv.create(f"step{n}", "x\n"), message="Step") for n in range(1 if CONTROL else 2)]
ada.close_branch("b")
for change in changes:
    with contextlib.suppress(ogv.Error):
        bob.send(change)
now = cli("branch", "b")
verdict(now["status"] == "closed", now["status"], [it["path"] for it in now["files"]])
