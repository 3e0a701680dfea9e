"""Input: the admin moves `ci/job` to `docs/job`. A key that may write only `docs` publishes a claim that rewrites the file, and drops that move.
The bug was: both are admitted. The file is back at `ci/job` with the key's text, and no conflict is open.
Right: refused with `forbidden`, as `ogv undo` of the move is: a limited key gives no file a path outside its own."""

from guards import *

cluster = Cluster()
admin, agent = cluster.admin, cluster.key("agent", "--agent", "--write", "docs")
file = (admin.save(edits(create("ci/job", "safe\n"))), 0)
move = (admin.save(edits(name(file, file, ("docs/job", FILE)))), 0)
if change := agent.offer(
    claim(content(file, [([(file, 0, 2)], ["the agent's\n"])]), name(file, settles=[move]))
):
    agent.offer(step(change, PUBLISH))
tree = admin.tree()
verdict(
    list(tree) == ["docs/job"],
    f"tree {tree}; {len(admin.get('conflicts')['items'])} conflicts; last answer {agent.last[0]}",
)
