# Known issue: If clients of two releases give one name to a tag at once, neither gets it, and the name is spoilt. Make no tags during an upgrade by regions. [broken promise]
"""Of two tags that race for one name during an upgrade, one gets it, as at any other time.

Harm: broken promise. The name is spoilt for good: it cannot be read, and cannot be given again.
Promise: docs/concepts.md: "Tags meet at the cluster's first node that is in reach, so only one gets a name." Both are kept only
"if two nodes cannot reach each other". docs/operating.md lists no such limit for an upgrade by regions.
Steps: east has the next release. All nodes are `ready`. A client in east and one in west tag two different cuts with one name, at once.
Wrong: both tags are saved, and reading by that name is refused as `ambiguous` from then on. As a rule both callers are told that
the tag exists, so each takes it for the other's.
Right: each name can be read, and gives the cut of the caller that succeeded.
Cause: `pass_to_first` (crates/node/src/ingest/claims/home.rs) passes over nodes of another release, so each release has its own first
node. Git imports take turns between those two (ingest/admit/extending.rs), and tags do not.
CONTROL=1 keeps east on this release.
"""

from clusterlab import *

c = Cluster("--round-trips", "60,100,150")
repo = c.client("ada")
cuts = [repo.land(ogv.create(name, "text\n"), message="Add").token for name in ("one", "two")]
in_east = {"OGV_TEST_NEXT_RELEASE": "" if CONTROL else "1"}
c.kill("east-1")
c.up(env=in_east)
becomes_ready(c.dir, 40) or unset("east did not start")


def tag(name, node, cut, env, delay):
    time.sleep(delay)
    return run("tag", name, "--at", cut, "--url", c.url(node), env=env)[0]


spoilt, told = [], []
for n in range(-10, 11):  # Either may be the quicker, so each gets a growing start.
    name, delays = f"v{n + 10}", (max(0, n * 0.02), max(0, n * -0.02))
    with ThreadPoolExecutor(2) as pool:
        told.append(list(pool.map(tag, (name, name), ("east-1", "west-1"), cuts, (in_east, {}), delays)))
    status, answer = run("ls", "--at", name, "--url", c.url("north-1"))
    status and spoilt.append((name, answer["error"]["code"]))
verdict(not spoilt and all(it.count(0) == 1 for it in told), "unreadable:", spoilt, "exit statuses:", told)
