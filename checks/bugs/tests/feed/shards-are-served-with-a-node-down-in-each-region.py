# Known issue: With one node down in each region, some files cannot be read for ten minutes. Start a node, or run `ogv cluster rebalance`. [crash or hang]
"""Input: nine nodes in three regions. In each region one node is killed, and those three have the same shards.
Happens: no view has those shards until they are moved, ten minutes later.
Right: within a minute, every file can be read."""

from clusterlab import *

c = Cluster("--nodes", "9")
c.fill({f"f{n}": "needle\n" for n in range(200)})
c.kill("east-3", "west-3", "north-3")
search = lambda: run("grep", "needle", "--url", c.url(), "--timeout", "5")
verdict(until(lambda: search()[0] == 0, 60, 1), str(search())[:300])
