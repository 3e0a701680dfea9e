"""Bob has held edits in many files, and then his key is renewed. One byte of the new grant rots in the view of a node that he
does not talk to.
Wrong: `conflicts --mine` silently lacks those in that node's shards, each time that he asks, until something else notices.
Right: it has them all. CONTROL=1 damages nothing.
"""

import re

from storelab import *

c = Cluster((2, 1, 1))
c.key("bob", "--expires", "1h")
admin, bob, paths = ogv.connect(c.url()), c.client("bob"), [f"f{n}" for n in range(16)]
create_apart(admin, {it: "old\n" for it in paths})
for file in bob.at(bob.latest()).read_many(paths):
    admin.land(admin.read(file.path).write("admin\n"), message="Edit")
    bob.land(file.write("bob\n"), message="Edit").held or unset("Bob's edit landed")
public = json.loads((ROOT / "bob.key").read_text())["public"]
granted = cli("key", "grant", public, "--name", "bob", "--expires", "8h", "--url", c.url())
ids = set(re.findall("[0-9a-f]{64}", json.dumps(granted))) - {public}
for n in range(400):  # So that his grant is far from those that a start reads.
    admin.new_key(ROOT / f"{n}.key", name=f"agent-{n}")
let_views_commit(c.dir)

c.kill("east-2")
rows = [re.escape(bytes.fromhex(it)[-16:]) + b".{0,16}?" + re.escape(bytes.fromhex(public)) for it in ids]
runs = Path(c.data("east-2")).glob("views/*/table/*")
spots = [(it, row.end()) for it in runs for row in re.finditer(b"|".join(rows), it.read_bytes(), re.DOTALL)]
for spot in spots or unset("the view has no such grant"):
    CONTROL or flip(*spot)
c.start("east-2")
c.wait_ready() or unset("the node did not start")

bob, counts = c.client("bob"), []
for _ in range(8):
    counts.append(len(list(bob.conflicts(mine=True))))
    time.sleep(0.5)
verdict(set(counts) == {len(paths)}, counts, "of", len(paths), "alarms:", c.alarms())
