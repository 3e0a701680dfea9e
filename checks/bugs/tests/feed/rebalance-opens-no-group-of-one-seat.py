"""A cluster whose writes all have three copies keeps that when it gains a machine.

A cluster begins with one machine. Three are added, which form a group, and the first group is retired, as the manual advises.
Later a fifth machine is added, and the admin runs `cluster rebalance`. Ada edits 60 files. The fifth loses its disk, and is
started again, by the steps for "One disk".

Wrong: the rebalance has made the fifth machine a replica group of its own, with no warning, and `cluster status` says that a
write outlives a machine. Some of Ada's acknowledged edits are on no disk, and the whole cluster takes no writes until the loss is accepted.
Right: all her edits are there, and a backup can be taken.
CONTROL=1 begins with three machines, and does the same.
"""

# Known issue: In a cluster grown from one machine, `cluster rebalance` can silently create a one-machine replica group, so losing one disk loses acknowledged edits. [lost work]

from storelab import *

first = 3 if CONTROL else 1
c = Cluster(each=first, regions=("east",))
*three, last = (f"east-{first + n}" for n in range(1, 5))


def grow(*names):
    c.add(*names)
    c.wait_ready() or unset("the new nodes did not start")
    done = execute("cluster", "rebalance", c.dir)
    done.returncode and unset(done)
    return done.stdout + done.stderr


grow(*three)
cli("cluster", "retire", c.dir, "--group", "0")
c.key("ada")
said = grow(last)
outlives, group = c.admin("status")[1]["outlives"], c.status()[last]["group"]
ada = c.client("ada", last)
ada.land(*(ogv.create(f"f{n}", "old\n") for n in range(60)), message="start")
for n in range(60):
    ada.land(ada.read(f"f{n}").write("work\n"), message="work").held and unset("it was held")
c.kill(last)
shutil.rmtree(c.data(last))
c.start(last)
c.wait_ready(last, seconds=15)


def kept():
    status, answer = run("grep", "work", "--url", c.url(), "--timeout", "5")
    return answer if status else len(answer["matches"])


verdict(
    until(lambda: kept() == 60 and not run("bundle", "export", "b", "--url", c.url(), "--timeout", "5")[0], 20),
    f"the rebalance said {said!r} and gave {last} the group {group}; outlives: {outlives}; alarms: {c.alarms().get('east-1')}",
)
