"""Input: nine nodes in three regions, with `regional` placement. In each region one node is killed, and those three have the same shards.
Without the fix: no view has those shards for ten minutes, though every pack is within reach. Meanwhile each node passes each search on to all others.
Right: a search that cannot be answered is not passed on, and within a minute every file can be read."""

from clusterlab import *

c = Cluster("--nodes", "9", "--placement", "regional")
c.fill({f"f{n}": "needle\n" for n in range(200)})
c.kill("east-3", "west-3", "north-3")
search = lambda: run("grep", "needle", "--url", c.url(), "--timeout", "5")
count = lambda name: sum(node.get("metrics", {}).get(name, 0) for node in c.status().values())
search()[0] or unset("the shards are still served")
calls, passed_on = count("client_calls_total"), count("forwards_total")
search()
calls, passed_on = count("client_calls_total") - calls, count("forwards_total") - passed_on
is_served = until(lambda: search()[0] == 0, 50, 1)
verdict(
    is_served and passed_on < calls / 4, f"{passed_on} of {calls} calls were passed on; served: {is_served}"
)
