"""Input: Ann lands with `if_unchanged`, and her node dies once the claim is saved. Bob then changes what she had tested. A new process of hers sends the change again.
Without the fix: a conflict stays open. Whoever keeps it puts the change into a tree that nobody tested.
Right: "If the condition fails, the result is not `saved` ... and no conflict is left" (docs/python.md). CONTROL=1: Bob changes nothing, and it lands."""

from clusterlab import *

c = far_regions()
c.fill({"src/api": "v1\n", "src/use": "old\n"})
ann, bob = c.client("ann", timeout=5), c.client("bob", "west-1")
tested = ann.latest()
killing = once_saved(bob, lambda: c.kill("east-1"))
try:
    unset(
        ann.land(
            ann.read("src/use").write("uses v1\n"), message="tested", if_unchanged=tested, within=["src"]
        )
    )
except ogv.NotConfirmed as error:
    stored = bytes(error.change)
until(lambda: "pending_change" not in dict(listed(bob)), 30)
left = listed(bob)
CONTROL or bob.land(bob.read("src/api").write("v2\n"), message="change the api")
landed = c.client("ann", "west-1").send(ogv.Change(stored))
verdict(
    not left + listed(bob) and landed.saved == (tree(bob)["src/use"] != "old\n") == bool(CONTROL),
    landed,
    left,
    listed(bob),
)
