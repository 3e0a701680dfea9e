"""A backup is restored into a plan with one leaf, and its nodes start on the data that this wrote. Two machines are added.
Wrong: `rebalance` forms no second group. Right: it does. CONTROL=1 marks the restored disks."""

import storelab
from storelab import *

url = cluster_up("first", *ONE)[0]["url"]
ogv.connect(url).land(ogv.create("f", "text\n"), message="Start")
cli("bundle", "export", "backup", "--url", url)


def restored_plan(folder, hosts, *options, **_):
    put("hosts", host_lines(hosts))
    planned = cli("cluster", "plan", "hosts", "--out", folder, "--restore", "backup", *options)
    return json.dumps(planned).split("https://")[1].split("@")[0]


storelab.cluster_plan = restored_plan
c = Cluster([2, 1, 1], start=False)
CONTROL or c.process.update(dict.fromkeys(c.names))  # So the first start runs no `--new-disk`.
c.start(*c.names)
c.wait_ready() or unset("it did not start")
let_seats_meet()
c.add("west-2", "north-2")
c.wait_ready() or unset("the new nodes did not start")
done = execute("cluster", "rebalance", c.dir)
verdict(c.status()["east-2"]["takes_writes"], done.stdout, done.stderr)
