"""Input: a read-only key posts a draft of 100 KB: an undo whose `author` is 100,000 slashes.
The bug was: the node makes one query for each tail of the name, all at once. That is 5 GB of tails, and copies of them. It aborts within 6 GiB.
`GET /v1/log?author=` does the same.
Right: `not_found` or `too_large` at once."""

from guards import *

cluster = Cluster()
reader = cluster.key("reader", "--agent", "--read-only")
status, answer = reader.call("drafts", {"message": "", "undo": {"author": "/" * 100_000}}, limit=90)
verdict(
    400 <= status < 429 and cluster.living() == 1,
    f"status {status} {str(answer)[:100]}; {cluster.living()} of 1 nodes answer. {cluster.last_words()}",
)
