"""Ann is told `held` and `decided` in a region that is cut off. At the heal the decision loses to a whole change from the
other side, and her edit waits again. She goes on at that side, whose view never had the decision in force, and is told.

She goes on from two tokens: the one that came with `decided`, and a plain one, which names no notice.
"""

from clusterlab import *


def hear(what, token):
    for update in ann.watch(mine=True, after=token, timeout=60):
        if any((it.op, it.happened) == (landed.op, what) for it in update.notices):
            return update.token
    unset(f"she was not told {what}")


def told(token):
    updates = far.watch(mine=True, after=token, timeout=2)
    return [it.happened for update in updates for it in update.notices if it.op == landed.op]


confine()
c = Cluster(*PATIENT, "--nodes", "2", "--regions", "2", "--placement", "regional").as_default()
founder = c.fill({"f": "old\n"})
ann, bob, cy = c.client("ann", "west-1"), c.client("bob", "west-1"), c.client("cy")
ann.observe(founder.token), bob.observe(founder.token)
stale = ann.read("f")
first = bob.land(bob.read("f").write("bob\n"), message="First")
cy.observe(first.token), ann.observe(first.token)
rival = cy.read("f")
until_healed(ann, bob, cy)
c.admin("cut", "west")
until_apart(cy, ann)
cy.land(rival.write("cy\n"), ogv.create("new", "cy\n"), message="On the other side")
before = ann.token
landed = ann.land(stale.write("ann\n"), message="Late")
landed.held or unset("it was not held")
held = hear("held", before)
bob.observe(landed.token)
bob.decide(bob.conflict(landed.conflicts[0]), keep=landed.op)
tokens = hear("decided", held), ann.token
c.admin("heal")
far = c.client("ann")
until_healed(ann, bob, cy, far)
waiting = [it.op for each in far.conflicts(mine=True) for it in each.contenders if not it.in_tree]
landed.op in waiting or unset("it does not wait again")
heard = [told(token) for token in tokens]
verdict(heard == [["held"], ["held"]], heard)
