# Known issue: If you list conflicts during a race, or as a `regional` partition heals, one region can briefly show an edit as held, and `watch --mine` elsewhere says nothing. The edit stays in the tree: list again. [broken promise]
"""In a partition, Bob lands three edits one upon another, and Ann two rivals of his first.

While the cut heals, her region can have his first edit and not yet the others. At that cut it is held. His region has
all three before it hears of hers. The check of promises asks that he is told of any hold that some client could list.
"""

from clusterlab import *


def write(client, text):
    time.sleep(1)  # Depth rises once a second.
    return client.land(client.read("f").write(text), message=text)


confine()
cluster = Cluster(*PATIENT, "--nodes", "2", "--regions", "2", "--placement", "regional").as_default()
ann, bob = cluster.agent("ann", cluster.url("east-1")), cluster.agent("bob", cluster.url("west-1"))
bob.observe(ann.land(ogv.create("f", "0\n"), message="base").token)
bob.read("f")
cli("cluster", "cut", cluster.dir, "west")
until_apart(ann, bob)
first, _, last = (write(bob, f"bob {n}\n") for n in range(3))
write(ann, "ann 0\n"), write(ann, "ann 1\n")
ann.observe(first.token)
halfway = ann.token
cli("cluster", "heal", cluster.dir)
until_healed(ann, bob)
held = [each.op for it in ann.at(halfway).conflicts() for each in it.contenders if not each.in_tree]
text = ann.read("f").text
(first.op in held and text == "bob 2\n") or unset(f"{held} is held, and the file has {text}")
told = [(it.op, it.happened) for it in next(iter(bob.watch(mine=True, after=last.token))).notices]
verdict((first.op, "held") in told, told)
