"""Ann's watch tells her `held` and `decided` while west is down. West's view then takes both in one look, so its notices
are not the same. She goes on there from her last token, and is told neither again.
"""

from clusterlab import *


def hear(what, token):
    for update in near.watch(mine=True, after=token, timeout=60):
        if any(it.happened == what for it in update.notices):
            return update.token
    unset(f"she was not told {what}")


c = Cluster(*PATIENT, "--nodes", "3").as_default()
founder = c.fill({f"f{n}": "old\n" for n in range(2)})
ann, near, bob, again = c.client("ann"), c.client("ann"), c.client("bob"), []
ann.observe(founder.token), bob.observe(founder.token)
for path in ("f0", "f1"):
    stale = ann.read(path)
    ann.observe(bob.land(bob.read(path).write("bob\n"), message="First").token)
    token = ann.latest()
    near.latest(), list(near.watch(mine=True, after=token, timeout=1.2))
    c.kill("west-1")
    landed = ann.land(stale.write("ann\n"), message="Late")
    landed.held or unset("it was not held")
    token = hear("held", token)
    bob.observe(landed.token)
    bob.decide(bob.conflict(landed.conflicts[0]), drop=True)
    token = hear("decided", token)
    c.up()
    until(c.is_ready, 60) or unset("west did not return")
    updates = c.client("ann", "west-1").watch(mine=True, after=token, timeout=2)
    again += [(path, it.happened) for update in updates for it in update.notices]
verdict(not again, again)
