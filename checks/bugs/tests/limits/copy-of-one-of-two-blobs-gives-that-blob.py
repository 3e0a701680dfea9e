"""Steps: on three nodes, an agent's key that may write only `docs` sends operations that it has built from docs/formats.md. All are well formed.
1. It creates a file, and replaces all its lines.
2. An edit has two hunks: one puts the blob `one` in place of the first version, and the other the blob `two` in place of the second. It can never apply, and is held.
3. A decision settles that edit, and replaces the file by a copy of that edit's line 0, which is `one`.
Wrong: every node serves `two`, while a full replay has `one`. So `ogv verify` fails, and no rebuild of a view mends that.
Each time that a node's self-audit samples the file, it raises an alarm and throws its whole view away.
Right: an operation is refused, or else the file is `one`, and `ogv verify` passes.
CONTROL=1 puts text in the second hunk."""

# Known issue: UNWRITTEN copy-of-one-of-two-blobs-gives-that-blob [wrong answer]

from guards import *

cluster = Cluster(3)
agent = cluster.key("agent", "--agent", "--write", "docs")
one, two = (
    ("blob", len(data), blake3(data).digest(), [agent.save(chunk(data), format=3)])
    for data in (b"\0one", b"\0two")
)


def send(edit):
    op = agent.offer(edits(edit), format=3)
    op or verdict(400 <= agent.last[0] < 429, "an edit is refused:", agent.last)
    return op, 0


file = send(create("docs/f", numbers(2)))
second = send(content(file, [([(file, 0, 3)], ["second\n"])]))
held = send(content(file, [([(file, 0, 3)], [one]), ([(second, 0, 2)], ["text\n" if CONTROL else two])]))
send(content(file, [([(second, 0, 2)], [("copy", held, 0, 1)])], settles=[held]))

served = agent.get("raw", path="docs/f")
verified = run("verify")
alarms = lambda: [alarm for node in health(cluster.dir).values() for alarm in node.get("alarms", [])]
verdict(
    served == b"\0one" and verified[0] == 0,
    f"the file is {served}; verify: {verified[0]} {verified[2][:50]!r};",
    f"alarms: {until(alarms, 40 if verified[0] else 0, 0.5)}",
)
