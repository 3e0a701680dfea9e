"""`watch` leaves out a new conflict if its file has also had some other operation in the same update.

Input: during a partition, Ann and then Bob each create new.txt. Bob takes a token, and edits his file. The cut heals, and Bob's file loses its path.
Wrong: the update after that token has no conflict, though one has opened. Without Bob's edit it has it.
(A change that is held at its second attempt, on files that others have changed too, is left out for the same reason.)
Right: `conflicts` has "each conflict that has opened or gained a contender, of any kind".
"""

from clusterlab import *

confine()
cluster = Cluster(*PATIENT, "--nodes", "2", "--regions", "2", "--placement", "regional").as_default()
ann, bob = cluster.agent("ann", cluster.url("east-1")), cluster.agent("bob", cluster.url("west-1"))
bob.observe(ann.land(ogv.create("base.txt", "base\n"), message="base").token)
bob.read("base.txt")
cli("cluster", "cut", cluster.dir, "west")
until_apart(ann, bob)
first = ann.land(ogv.create("new.txt", "ann\n"), message="ann")
since = bob.land(ogv.create("new.txt", "bob\n"), message="bob").token
assert not bob.land(bob.read("new.txt").append("more\n"), message="edit").held
cli("cluster", "heal", cluster.dir)
bob.observe(first.token)
opened = [(it.kind, it.path) for it in bob.conflicts()]
assert opened and not bob.at(since).conflicts()
told = [(it["kind"], it["path"]) for update in cluster.watched("bob", since) for it in update["conflicts"]]
verdict(told == opened, f"opened {opened}, and watch lists {told}")
