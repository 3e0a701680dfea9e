"""Input: the tree has the file `config`. A key that may write only `config/agent` publishes a claim that creates `config/agent/x`.
The bug was: the directory wins the path, so `config` leaves the tree and waits in a conflict.
Right: refused with `forbidden`: the key may not change `config`."""

from guards import *

cluster = Cluster()
admin, agent = cluster.admin, cluster.key("agent", "--agent", "--write", "config/agent")
admin.save(edits(create("config", "text\n")))
if change := agent.offer(claim(create("config/agent/x", "text\n"))):
    agent.offer(step(change, PUBLISH))
tree = admin.tree()
verdict("config" in tree, tree)
