# Known issue: If a watch changes regions while an edit is briefly held, and the edit then comes back with no decision, `decided` may never follow its `held`. Go by `ogv conflicts --mine`. [wrong answer, race]
"""While a partition heals, Ann's region has a cut at which Bob's first edit is held. His next edits bring it back.

He goes on from that cut in his own region, whose view never had the hold, and must be told that it has ended.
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
updates = bob.watch(mine=True, after=halfway, timeout=2)
told = [it.happened for update in updates for it in update.notices if it.op == first.op]
verdict("decided" in told, told)
