# Known issue: If a cut-off `regional` region decides an older conflict, the heal overturns that, and a watch moves to another region, it may not tell that the edit waits again. Go by `ogv conflicts --mine`. [wrong answer, race]
"""Both regions have Ann's edit as held. One is cut off and decides it, and at the heal that loses to a whole change.

She goes on in the other from a cut that has the decision, and must be told that her edit waits again. The view there
made its only notice before the partition.
"""

from clusterlab import *

confine()
c = Cluster(*PATIENT, "--nodes", "2", "--regions", "2", "--placement", "regional").as_default()
founder = c.fill({"f": "old\n"})
ann, bob, cy = c.client("ann", "west-1"), c.client("bob", "west-1"), c.client("cy")
ann.observe(founder.token), bob.observe(founder.token)
stale = ann.read("f")
first = bob.land(bob.read("f").write("bob\n"), message="First")
cy.observe(first.token), ann.observe(first.token)
rival = cy.read("f")
landed = ann.land(stale.write("ann\n"), message="Late")
landed.held or unset("it was not held")
bob.observe(landed.token), cy.observe(landed.token)
until_healed(ann, bob, cy)
list(c.client("ann").watch(mine=True, after=first.token, timeout=2))
c.admin("cut", "west")
until_apart(cy, ann)
cy.land(rival.write("cy\n"), ogv.create("new", "cy\n"), message="On the other side")
bob.decide(bob.conflict(landed.conflicts[0]), keep=landed.op)
token = bob.token
c.admin("heal")
far = c.client("ann")
until_healed(ann, bob, cy, far)
waiting = [it.op for each in far.conflicts(mine=True) for it in each.contenders if not it.in_tree]
landed.op in waiting or unset("it does not wait again")
updates = far.watch(mine=True, after=token, timeout=2)
told = [it.happened for update in updates for it in update.notices if it.op == landed.op]
verdict("held" in told, told)
