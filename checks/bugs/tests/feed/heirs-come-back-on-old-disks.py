"""A group is dissolved. All its heirs are then put back on snapshots from before, while its former seats keep their disks.
Right: there is an alarm, and `accept-loss` saves the group's work again from those disks. `verify` passes once they are wiped."""

from clusterlab import *

c = Cluster(*PATIENT, "--nodes", "6")
seats, heirs = ([name for name, it in c.status().items() if it["group"] == group] for group in (1, 0))
wanted = {f"{name}/{n}": f"{n}\n" for name in c.nodes for n in range(4)}
for path, text in wanted.items():
    name = path.split("/")[0]
    c.client(name, name, timeout=60).land(ogv.create(path, text), message="Add")
c.admin("down")
for name in heirs:
    shutil.copytree(c.data(name), ROOT / name)
c.up()
cli("cluster", "retire", c.dir, "--group", "1"), cli("cluster", "dissolve", c.dir, "--group", "1")
c.admin("down")
for name in heirs:
    clear_memory(c.data(name)), shutil.rmtree(c.data(name)), shutil.copytree(ROOT / name, c.data(name))

c.start(*seats, *heirs)
accepted = accept_the_loss(c)
c.admin("down")
for name in seats:
    shutil.rmtree(c.data(name))
c.up()
until(c.is_ready, 90) or verdict(False, accepted, c.status())
files = tree(ogv.connect(c.url(), timeout=60))
verdict(files == wanted and run("verify", "--every-region", "--url", c.url())[0] == 0, len(files), accepted)
