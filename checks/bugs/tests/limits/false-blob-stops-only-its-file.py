"""Input: a key that may write only `docs` creates `docs/x` as a blob whose hash is not that of its chunks.
The bug was: every `clone` and `sync` fails and brings nothing, with an error that does not name the file. Once the file is found and deleted they work again,
but `git export --follow` still stops at that point of history, each time that it is started.
Right: the operation is refused; or that one file is skipped and named, and the mirror gets past it once it is gone."""

from guards import *

cluster = Cluster()
admin, agent = cluster.admin, cluster.key("agent", "--agent", "--write", "docs")
cli("clone", cluster.url, f"{ROOT}/old")
file = agent.offer(edits(create("docs/x", ("blob", 3, bytes(32), [agent.save(chunk(b"abc"))]))))
admin.save(edits(create("src/good", "text\n")))
cloned, synced = run("clone", cluster.url, f"{ROOT}/new"), run("sync", cwd=f"{ROOT}/old")
has_good = [os.path.exists(f"{ROOT}/{copy}/src/good") for copy in ("new", "old")]
file and admin.save(edits(name((file, 0), (file, 0), None, seen=[(file, 0)])))
followed = run("git", "export", "--follow", f"{ROOT}/mirror", prefix=("timeout", "5"))
verdict(
    all(has_good) and followed[0] == 124,
    f"the other file arrived: {has_good}; clone: {cloned[::2]}; sync: {synced[::2]}; mirror after the delete: {followed[::2]}",
)
