"""Steps: on three nodes, an agent's key that may write only `docs` sends three operations that it has built from docs/formats.md.
1. It creates a file of 8 lines.
2. An edit of format 3 spends gaps 1 and 5, which were never neighbours. Rule 4 of "Malformed edits" allows that, and line 1 becomes `A`.
3. An edit of format 2 replaces the first two lines by `B`. It spends the three live gaps around them. Two of those have different lines between them,
   and no maker is on an entry, so by rule 4 this edit is malformed, and is never applied.
Then one node is restarted, and all are read at one exact token.
Wrong: the running nodes' images have applied the malformed edit, so they answer `B`. The restarted node answers `<0>`, `A`. The tree, attribution and
conflict digests differ under one frontier, and `ogv verify` fails.
Right: either operation is refused, or else all nodes give one answer, which is that of a full replay.
CONTROL=1 signs step 3 in format 3."""

# Known issue: UNWRITTEN older-format-edit-across-a-seam-reads-alike-everywhere [wrong answer]

from guards import *

cluster = Cluster(3)
agent = cluster.key("agent", "--agent", "--write", "docs")
file = (agent.save(edits(create("docs/f", numbers(8))), format=3), 0)
seam = agent.offer(edits(content(file, [([(file, 1, 1), (file, 5, 1)], ["A\n"])])), format=3)
seam or verdict(400 <= agent.last[0] < 429, "the edit is refused:", agent.last)
readers = [Key(cluster, cluster.admin.file, node["url"]) for node in cluster.nodes]
[reader.get("file", path="docs/f") for reader in readers]

gaps = [(file, 0, 1), ((seam, 0), 0, 1), (file, 2, 1)]
agent.offer(edits(content(file, [(gaps, ["B\n"])])), format=3 if CONTROL else 2)
token = agent.get("latest")["token"]
[reader.get("file", path="docs/f", at=token) for reader in readers]

kill_nodes(cluster.nodes[2])
cluster.up()
becomes_ready(cluster.dir, 60) or unset("the node did not come back")
texts = [reader.get("file", path="docs/f", at=token)["text"] for reader in readers]
digests = [reader.get("digest", at=token) for reader in readers]
verified = run("verify", "--every-region")
verdict(
    len(set(texts)) == 1 and all(it == digests[0] for it in digests) and verified[0] == 0,
    f"texts {texts}; frontiers {[it['frontier'][:8] for it in digests]}; trees {[it['tree'][:8] for it in digests]};",
    f"verify: {verified[0]} {verified[2][:60]!r}",
)
