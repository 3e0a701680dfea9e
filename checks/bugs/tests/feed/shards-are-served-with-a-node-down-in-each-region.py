"""Input: nine nodes in three regions. In each region one node is killed, and those three have the same shards.
Without the fix: no view has those shards. The three are also one group, so no other node has the packs to build them from.
Right: within a minute, every file can be read."""

from clusterlab import *

c = Cluster("--nodes", "9")
c.fill({f"f{n}": "needle\n" for n in range(200)})
c.kill("east-3", "west-3", "north-3")
search = lambda: run("grep", "needle", "--at", "now", "--url", c.url(), "--timeout", "5")
verdict(until(lambda: search()[0] == 0, 60, 1), str(search())[:300])
