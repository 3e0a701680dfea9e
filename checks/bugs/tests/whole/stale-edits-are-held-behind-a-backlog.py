# Input: three sound nodes, and links to the west of 2 MB/s. Ada lands 40 MB of text, and then edits some files. Six seconds later Bob posts to the west edits of the same lines, which he signed before hers.
# Without the fix: word from the group queues behind the backlog, so the stale check leaves the group out and compares with the west's old view, for as long as the backlog lasts. Bob's edits are saved with no Hold, and push Ada's out of the tree.
# Right: Bob's stale edits are held, perhaps after retryable refusals, and Ada's stay.
import base64
from concurrent.futures import ThreadPoolExecutor

from storelab import *

cluster, paths = Cluster(proxied=True), [f"f{n}" for n in range(8)]
cluster.wires.rate = {
    pair: float(os.environ.get("LINK_MB", 2)) * 1e6
    for node in ("east-1", "north-1")
    for pair in ((node, "west-1"), ("west-1", node))
}
ada, bob = cluster.client("ada"), Http(cluster, "bob", "west-1")
start = ada.land(*(ogv.create(path, "old\n") for path in paths), message="start").token
time.sleep(2)
posts = [bob.draft(change=[{"path": path, "at": start, "text": "bob\n"}]) for path in paths]
for n in range(0 if CONTROL else int(os.environ.get("TEXT_MB", 40))):
    ada.land(ogv.create(f"data/{n}.txt", base64.encodebytes(os.urandom(750_000))), message="data")
for path in paths:
    not ada.land(ada.read(path).write("ada\n"), message="edit").held or unset("Ada's edit is held")
time.sleep(6)
say(
    "west-1 is",
    cluster.health("west-1"),
    "and knows that it is",
    int(cluster.metrics("west-1")["lag_packs"]),
    "packs behind",
)


def insist(post):
    """A refusal shows nothing, so it is sent again until it is saved, at the latest when the backlog is gone."""
    answers = []
    until(
        lambda: (
            answers.append(told(bob("operations", {"operations": post, "outcome": True})))
            or answers[-1] in ("saved", "held", "landed")
        ),
        240,
    ) or unset(f"Bob is only told {set(answers)}")
    return list(dict.fromkeys(answers))


with ThreadPoolExecutor(len(posts)) as pool:
    say("Bob is told:", list(pool.map(insist, posts)))
cluster.wires.rate = {}
ada.latest()
displaced = [path for path in paths if ada.read(path).text != "ada\n"]
verdict(
    not displaced,
    f"{len(displaced)} of Ada's {len(paths)} edits were pushed out by edits sent 6 s after they landed: {displaced}",
)
