"""Steps: on three nodes, an agent's key that may write only `docs` sends operations that it has built from docs/formats.md.
1. It creates a file of 20 lines.
2. An edit of format 3 spends gaps 1 and 15, which were never neighbours. Rule 4 of "Malformed edits" allows that.
3. An edit of format 2 replaces the first nine lines, across that seam. By rule 4 it is malformed, but each node's image applies it.
4. It rewrites another line 400 times, so that the image is saved as a checkpoint. The cluster is stopped and started, so that the views are committed.
5. It appends a line, which takes the track. The track has eight lines more than the image.
Wrong: two nodes or all three panic with "the step fits the file". Each does so again whenever it is started, so the cluster has no majority.
Without step 4 all three stop at once, but can be started again.
Right: an operation is refused, or all are taken, and the nodes go on serving.
CONTROL=1 signs step 3 in format 3."""

# Known issue: UNWRITTEN older-format-edit-across-a-seam-stops-no-node [crash or hang]

from guards import *

cluster = Cluster(3)
agent = cluster.key("agent", "--agent", "--write", "docs")
file = (agent.save(edits(create("docs/f", numbers(20))), format=3), 0)
seam = agent.offer(edits(content(file, [([(file, 1, 1), (file, 15, 1)], ["A\n"])])), format=3)
seam or verdict(400 <= agent.last[0] < 429, "the edit is refused:", agent.last)
readers = [Key(cluster, cluster.admin.file, node["url"]) for node in cluster.nodes]
read_all = lambda: [reader.get("file", path="docs/f") for reader in readers]
read_all()

gaps = [(file, 0, 1), ((seam, 0), 0, 1), (file, 2, 8)]
agent.offer(edits(content(file, [(gaps, ["B\n"])])), format=3 if CONTROL else 2)
around = (file, 11, 2)
for n in range(400):
    around = ((agent.save(edits(content(file, [([around], [f"version {n}\n"])])), format=3), 0), 0, 2)
read_all()
cluster.down(), cluster.up()
becomes_ready(cluster.dir, 60) or unset("the cluster did not come back")

agent.offer(edits(content(file, [([(file, 20, 1)], ["X\n"])])), format=3)
living = []
for start in range(3):
    start and cluster.up()
    [reader.call("file", path="docs/f", limit=10) for reader in readers]
    until(lambda: cluster.living() == 0, 3)
    living.append(cluster.living())
verdict(
    living == [3, 3, 3],
    f"nodes alive after the append, and after each of two starts: {living};",
    cluster.last_words(),
)
