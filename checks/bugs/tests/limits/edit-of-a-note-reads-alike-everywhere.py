"""Steps: on three nodes, an agent's key that may write only `docs` sends operations that it has built from docs/formats.md.
1. A claim leaves a note that `docs/old` has moved to `docs/new`.
2. An ordinary edit inserts three lines at the note's first gap. By rule 11 of "Malformed edits" it is never applied.
3. One node is restarted, and the note is read by its id on all three, with the digests, at one exact token.
Wrong: the running nodes' images have applied the malformed edit, and the restarted node has not. They give different answers at one token.
Right: the edit is refused, or else all nodes give one answer, which is that of a full replay.
CONTROL=1 makes an ordinary file in step 1."""

# Known issue: UNWRITTEN edit-of-a-note-reads-alike-everywhere [wrong answer]

from guards import *

cluster = Cluster(3)
agent = cluster.key("agent", "--agent", "--write", "docs")
readers = [Key(cluster, cluster.admin.file, node["url"]) for node in cluster.nodes]
note = (agent.save(claim(create("docs/old", "docs/new", FILE if CONTROL else 3), by_node=True), format=3), 0)


def read(**at):
    answers = [reader.call("file", file=f"{note[0].hex()}.0", **at) for reader in readers]
    return [(it["text"], it.get("open_conflicts")) if status == 200 else (status,) for status, it in answers]


latest = lambda: agent.get("latest")["token"]
for _ in range(100):
    if all(it[0] == "docs/new" for it in read(after=latest())):
        break
    time.sleep(0.1)

edit = agent.offer(edits(content(note, [([(note, 0, 1)], ["a\nb\nc\n"])])), format=3)
edit or verdict(400 <= agent.last[0] < 429, "the edit is refused:", agent.last)
before = read(at=(token := latest()))
kill_nodes(cluster.nodes[2])
cluster.up()
becomes_ready(cluster.dir, 60) or unset("the node did not come back")
after = read(at=token)
digests = [reader.get("digest", at=token) for reader in readers]
listed = [len(reader.get("conflicts", at=token)["items"]) for reader in readers]
verified = run("verify", "--every-region")
verdict(
    len(set(before + after)) == len(set(listed)) == 1 and all(it == digests[0] for it in digests) and verified[0] == 0,
    f"before {before}; after {after}; conflicts {listed} {[it['conflicts'][:8] for it in digests]};",
    f"verify: {verified[0]} {verified[2][:100]!r}",
)
