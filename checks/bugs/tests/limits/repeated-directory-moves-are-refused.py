"""Input: a read-only key posts a draft of 150 KB that moves one directory of 2,000 files 5,000 times.
The bug was: `move_directories` has no limit, and each entry reads and keeps the whole directory before the repeat is noticed. There is no answer
for half a minute, and the node's memory grows by hundreds of MiB. A body may hold a million entries.
Right: `invalid` or `too_large` at once."""

from guards import *

cluster = Cluster()
reader = cluster.key("reader", "--agent", "--read-only")
cluster.admin.save(edits(*[create(f"d/{n}", "text\n") for n in range(2000)]))
memory = lambda: int(cluster.admin.get("status")[0]["metrics"]["resident_bytes"]) >> 20
before = memory()
status, answer = reader.call(
    "drafts",
    {"message": "", "move_directories": [{"path": "d", "to": f"e{n}"} for n in range(5000)]},
    limit=10,
)
verdict(
    400 <= status < 429 and memory() < before + 100,
    f"status {status} {str(answer)[:100]}; the node had {before} MiB, and has {memory()}",
)
