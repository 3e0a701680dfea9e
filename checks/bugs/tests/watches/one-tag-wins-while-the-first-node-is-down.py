"""The cluster's first node is killed. Two people in the other two regions run `ogv tag v1` at the same moment, for different cuts.
Wrong: both are told that it worked, and nothing can be read at `v1`. Right: one is refused. `CONTROL=1` runs them in turn."""

from clusterlab import *

c = Cluster(*PATIENT, "--nodes", "3", "--round-trips", "300,300,300").as_default()
repo = c.client("ada", timeout=60)
tokens = [repo.land(ogv.create(name, "x\n"), message="Add").token for name in "ab"]
nodes = "west-1", "north-1"
for node in nodes:
    cli("ls", "--at", tokens[1], "--url", c.url(node), *PATIENT)
c.kill("east-1")
tags = []
for node, token in zip(nodes, tokens, strict=True):
    tags.append(spawn(OGV, "tag", "v1", "--at", token, "--url", c.url(node), *PATIENT))
    CONTROL and tags[-1].wait()
statuses = [it.wait() for it in tags]
0 in statuses or unset(f"no tag was made: {statuses}")
status, said = run("ls", "--at", "v1", "--url", c.url("west-1"), *PATIENT)
verdict(status == 0 and statuses.count(0) == 1, statuses, said)
