"""Three leaves have had their disks replaced, with no mark. All nodes restart, one hub some seconds after the rest. Then comes a rebalance.
Wrong: it seats them in a group that never begins, and changes to several files, `ls` and backups fail.
Right: those work, whether or not the leaves were seated. Once they are marked, a rebalance seats them. CONTROL=1 starts the hubs first."""

from storelab import *

c, leaves = Cluster(), ("east-2", "west-2", "north-2")
c.add(*leaves)
c.wait_ready() or unset("the leaves did not start")
ogv.connect(c.url()).land(ogv.create("a", "a\n"), ogv.create("b", "b\n"), message="Start")
for leaf in leaves:
    c.kill(leaf), shutil.rmtree(c.data(leaf)), c.start(leaf)
    c.wait_ready() or unset("a leaf did not come back")

c.kill(*c.names)
if CONTROL:
    c.start("east-1", "west-1", "north-1"), c.wait_ready("east-1", "west-1", "north-1"), c.start(*leaves)
else:
    c.start("east-1", "west-1", *leaves), c.wait_ready(*leaves, seconds=20), c.start("north-1")
until(lambda: c.admin("status", "--check")[0] == 0, 40) or unset("not all is well")
let_seats_meet()
ada = c.client("ada", timeout=20)
rebalanced = c.admin("rebalance", "--timeout", "20")

wrong = []
try:
    ada.land(ada.read("a").write("A\n"), ada.read("b").write("B\n"), message="Both")
except ogv.Error as error:
    wrong.append(f"a change to two files: {error}")
for command in (("ls",), ("bundle", "export", "backup")):
    if execute(*command, "--url", c.url(), "--timeout", "10").returncode:
        wrong.append(f"`{command[0]}` fails")
call_disks_new(*(f"{c.dir}/nodes/{leaf}" for leaf in leaves))
until(lambda: all(c.metrics(leaf)["store_may_be_seated"] for leaf in leaves), 30)
cli("cluster", "rebalance", c.dir, "--timeout", "60")
all(c.status()[leaf]["takes_writes"] for leaf in leaves) or wrong.append("marked leaves get no seats")
ada.land(ada.read("a").append("A\n"), ada.read("b").append("B\n"), message="Both again")
verdict(not wrong, f"the rebalance gave {rebalanced[0]};", *wrong, {name: c.health(name) for name in c.names})
