"""Input: a key that may write only `docs` creates a file of 4 MiB, and sends 100 edits of about 260 bytes, each of which inserts 16 copies of it.
Then anyone reads the file, with `GET /v1/file?start=0` or `GET /v1/raw`.
The bug was: the view refuses that much, so the HTTP handler reads ranges and joins them, with no limit. The node aborts: the file has 6.7 GB, and the node 6 GiB.
Right: `too_large`, or a stream, and the node stays up."""

from guards import *

cluster = Cluster()
agent = cluster.key("agent", "--agent", "--write", "docs")
last = file = (agent.save(edits(create("docs/f", (b"x" * 4095 + b"\n") * 1024))), 0)
for _ in range(100):
    last = (
        agent.offer(edits(content(file, [([(last, 0, 1)], [("copy", file, 0, 1024)] * 16)]))) or last[0],
        0,
    )
status, answer = cluster.admin.call("file", path="docs/f", start=0, limit=90)
verdict(
    status != 0 and cluster.living() == 1,
    f"status {status} {str(answer)[:100]}; {cluster.living()} of 1 nodes answer. {cluster.last_words()}",
)
