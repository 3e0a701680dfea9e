"""Input: a key creates a file of a million empty lines, and sends 120 tiny edits that each copy those lines once. They never enter the tree.
Without the fix: the plain replay spells out every copied line, at 36 bytes each, and aborts within 3 GiB.
Right: the edits are refused, or the backup is replayed within that memory."""

from guards import *

cluster = Cluster()
agent = cluster.key("agent", "--agent")
file = (agent.save(edits(create("f", b"\n" * 10**6)), format=1), 0)
for n in range(120):
    agent.offer(edits(content(file, [([(file, n, 1)], [("copy", file, 0, 10**6)])], manner=WAITS)))
cli("bundle", "export", f"{ROOT}/backup")
replayed = run("replay", f"{ROOT}/backup", prefix=("prlimit", f"--data={3 << 30}", "--core=0"), limit=120)
verdict(replayed[0] == 0, f"replay: {replayed[0]} {replayed[2][:50]!r}")
