"""Two people in two regions run `ogv tag v1` at the same moment, for different cuts. There is no fault.
Wrong: both are told that it worked, and nothing can ever be read at `v1`.
Right: one is refused, and the other's tag can be read. `CONTROL=1` runs them in turn."""

# Known issue: Creating the same tag for different cuts in two regions at once succeeds in both, but leaves the tag permanently unreadable. [broken promise, race]

from clusterlab import *

c = Cluster("--nodes", "3", "--round-trips", "300,300,300").as_default()
repo = c.fill({"a": "a\n"})
tokens = [repo.land(ogv.create(name, "x\n"), message="Add").token for name in "bc"]
time.sleep(1)
tags = []
for node, token in zip(("east-1", "west-1"), tokens):
    tags.append(spawn(OGV, "tag", "v1", "--at", token, "--url", c.url(node)))
    CONTROL and tags[-1].wait()
statuses = [it.wait(60) for it in tags]
time.sleep(1)
status, said = run("ls", "--at", "v1")
verdict(status == 0 and statuses.count(0) == 1, statuses, said)
