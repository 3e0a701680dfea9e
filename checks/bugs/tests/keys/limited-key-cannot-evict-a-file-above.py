# Known issue: With a forged operation, a limited key can push out a file above its path. Do not rely on path limits against hostile programs. [security]
"""Input: the tree has the file `config`. A key that may write only `config/agent` publishes a claim that creates `config/agent/x`.
What happens: the directory wins the path, so `config` leaves the tree and waits in a conflict.
Right: refused with `forbidden`: the key may not change `config`."""

from guards import *

cluster = Cluster()
admin, agent = cluster.admin, cluster.key("agent", "--agent", "--write", "config/agent")
admin.save(edits(create("config", "text\n")))
if change := agent.offer(claim(create("config/agent/x", "text\n"))):
    agent.offer(step(change, PUBLISH))
tree = admin.tree()
verdict("config" in tree, tree)
