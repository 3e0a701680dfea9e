"""Input: nine nodes in three regions, with `regional` placement. In each region one node is killed, and those three have the same shards.
Without the fix: no view has those shards for ten minutes, though every pack is within reach. Meanwhile each node passes each search on to all others.
Right: a search that cannot be answered is passed on once at most, and within a minute every file can be read."""

from clusterlab import *

c = Cluster("--nodes", "9", "--placement", "regional")
c.fill({f"f{n}": "needle\n" for n in range(200)})
c.kill("east-3", "west-3", "north-3")
search = lambda: run("grep", "needle", "--url", c.url(), "--timeout", "5")
count = lambda name: sum(node.get("metrics", {}).get(name, 0) for node in c.status().values())
search()[0] or unset("the shards are still served")
before = count("requests_total"), count("forwards_total")
search()
requests, passed_on = count("requests_total") - before[0], count("forwards_total") - before[1]
is_served = until(lambda: search()[0] == 0, 50, 1)
# A call that is passed to one node is two requests, and one that is passed to all the others is six.
verdict(
    is_served and requests < 4 * passed_on,
    f"{requests} requests, of which {passed_on} were passed on; served: {is_served}",
)
