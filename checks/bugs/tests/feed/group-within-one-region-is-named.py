# Input: `global` clusters are planned for one, two and three regions. The first is then given two more.
# Without the fix: nothing says that a group of the second, and the first one's old group, would not outlive a region. Right: just those are warned of.
from storelab import *

is_warned = lambda *args: "most of its seats in" in execute("cluster", *args).stderr
got = {}
for count in (1, 2, 3):
    put("hosts", host_lines((f"r{n % count}-{n}", 7000 + n, 7100 + n) for n in range(3)))
    got[count] = is_warned("plan", "hosts", "--out", f"plan{count}", "--name", "admin")
c = Cluster(each=3, regions=("east",))
c.add("west-1", "north-1")
c.wait_ready(seconds=120) or unset("the new nodes did not start")
got |= {command: is_warned(command, c.dir) for command in ("rebalance", "status")}
verdict(got == {1: False, 2: True, 3: False, "rebalance": True, "status": True}, got)
