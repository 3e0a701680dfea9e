# Input: `.ogvrules` has `NEWS=all`. In a `regional` partition, east adds an entry. In west Bob adds three, deletes the first, and then adds a fourth. All land. Heal.
# Wrong: a node settles them all by itself, and the deleted entry is in the file again, at another place. No conflict is open, and nobody had contested the deletion.
# Right: the entry stays out, as it does without the fourth entry (CONTROL=1), or the deletion waits in a conflict.
from clusterlab import *

confine()
cluster = Cluster("--placement", "regional")
urls = cluster.urls()
ann, bob = cluster.agent("ann", urls["east"]), cluster.agent("bob", urls["west"])
bob.observe(
    ann.land(ogv.create(".ogvrules", "NEWS=all\n"), ogv.create("NEWS", "head\n"), message="Start").token
)
bob.read("NEWS")
cli("cluster", "cut", cluster.dir, "west")
until_apart(ann, bob)
assert not ann.land(ann.read("NEWS").append("ann\n"), message="Ann").held
time.sleep(2)
assert not bob.land(bob.read("NEWS").append("wrong\nbob 2\nbob 3\n"), message="Three entries").held
assert not bob.land(bob.read("NEWS").replace("wrong\n", ""), message="That was wrong").held
assert CONTROL or not bob.land(bob.read("NEWS").append("bob 4\n"), message="One more").held
cli("cluster", "heal", cluster.dir)
until_healed(ann, bob)
time.sleep(8)  # A node may decide the list.
until_healed(ann)
end = ann.at(ann.token)
lines, conflicts = end.read("NEWS").text.splitlines(), end.conflicts()
assert "ann" in lines
verdict("wrong" not in lines or conflicts, {"NEWS": lines, "conflicts": len(conflicts)})
