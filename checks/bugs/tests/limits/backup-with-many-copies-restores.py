"""Input: a key that may write only `docs` creates a file of a million empty lines, and sends 20 edits of about 260 bytes. Each copies those lines 16 times.
They are marked `Waits`, so they never enter the tree. The backup has 1 MB.
The bug was: the plain replay spells out every copied line, at 36 bytes each, which is 0.6 GB for each edit. Within 3 GiB, `verify` and `--restore` abort.
More edits exhaust any machine, and nothing can be erased from history.
Right: the edits are refused, or the backup is restored within that memory."""

from guards import *

cluster = Cluster()
agent = cluster.key("agent", "--agent", "--write", "docs")
file = (agent.save(edits(create("docs/f", b"\n" * 10**6)), format=1), 0)
saved = sum(
    bool(agent.offer(edits(content(file, [([(file, n, 1)], [("copy", file, 0, 10**6)] * 16)], manner=WAITS))))
    for n in range(20)
)
cli("bundle", "export", f"{ROOT}/backup")
cap = ("prlimit", f"--data={3 << 30}", "--core=0")
atexit.register(run, "cluster", "down", f"{ROOT}/copy")
restored = run(
    "cluster",
    "up",
    f"{ROOT}/copy",
    "--nodes",
    "1",
    "--regions",
    "1",
    "--restore",
    f"{ROOT}/backup",
    prefix=cap,
    limit=45,
)
verified = run("verify", prefix=cap, limit=45)
size = os.path.getsize(f"{ROOT}/backup")
verdict(
    restored[0] == 0,
    f"{saved} edits saved, {size} bytes of backup; restore: {restored[0]} {restored[2][:50]!r}; verify: {verified[0]} {verified[2][:50]!r}",
)
