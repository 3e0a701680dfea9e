"""Input: a key that may write only `docs` saves edits of files there as a `Part`, a `Staged` operation and a pending claim, which change nothing yet.
The admin moves the files to `ci`. The key then claims and publishes those edits.
The bug was: paths are checked only when the edits are saved, so all three files under `ci` get the key's text. A part can wait for any time.
Right: refused with `forbidden`, as a plain edit is: the limit binds once the move has reached the node."""

from guards import *

cluster = Cluster()
admin, agent = cluster.admin, cluster.key("agent", "--agent", "--write", "docs")
files = {
    kind: (admin.save(edits(create(f"docs/{kind}", "safe\n"))), 0)
    for kind in ("part", "staged", "claim", "plain")
}
edit = lambda kind: content(files[kind], [([(files[kind], 0, 2)], ["the agent's\n"])])
saved = {
    "part": agent.save(part(edit("part"))),
    "staged": agent.save(staged(edit("staged"))),
    "claim": agent.save(claim(edit("claim"))),
}
admin.save(edits(*[name(file, file, (f"ci/{kind}", FILE)) for kind, file in files.items()]))
agent.offer(step(saved["claim"], PUBLISH))
agent.offer(publish(saved["staged"]))
if change := agent.offer(claim(lists=[(saved["part"], 0, 1)])):
    agent.offer(step(change, PUBLISH))
agent.offer(edits(edit("plain")))
tree = admin.tree()
verdict(set(tree.values()) == {b"safe\n"}, tree)
