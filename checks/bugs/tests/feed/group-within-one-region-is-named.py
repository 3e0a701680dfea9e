# Input: `global` clusters are planned for one, two and three regions. The first is then given one more, and then two.
# Right: an admin is warned just while a write would not outlive a region, is told what two regions cost, and must choose before growing to two.
from storelab import *


def says(*args):
    words = {"are lost": "risk", "waits for both": "both", "wait for another": "wait", "choose with": "choose"}
    said = execute("cluster", *args).stderr
    return " ".join(word for phrase, word in words.items() if phrase in said)


got = []
for count, *options in [[1], [2], [2, "--outlive", "machine"], [3]]:
    put("hosts", host_lines((f"r{n % count}-{n}", 7000 + n, 7100 + n) for n in range(3)))
    got.append(says("plan", "hosts", "--out", f"plan{len(got)}", "--name", "admin", *options))
c = Cluster(each=3, regions=("east",))
put("hosts", host_lines([("west-1", 7000, 7100)]))
got.append(says("add", c.dir, "hosts"))
c.add("west-1", "north-1")
c.wait_ready(seconds=120) or unset("the new nodes did not start")
got += [says(command, c.dir) for command in ("status", "rebalance", "status")]
verdict(got == ["", "both", "risk", "", "choose", "risk", "wait", "wait"], got)
