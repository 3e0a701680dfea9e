# Input: a lone node accepted a loss some time ago. Later the machine goes down between a claim and its `Publish`, and its client does not return.
# Without the fix: the change stays `pending_change` for good. Right: a node voids it, and it is held. CONTROL=1 leaves out the earlier loss.
import threading

from clusterlab import *

c = Cluster(*ONE)
c.import_files({"a": "1\n", "b": "1\n"})
P = f"{c.data('east-1')}/packs"
if not CONTROL:
    c.admin("down")
    shutil.copytree(P, f"{ROOT}/old")
    c.up()
    c.import_files({"z": "lost\n"})
    time.sleep(11)
    c.admin("down")
    shutil.rmtree(P)
    os.rename(f"{ROOT}/old", P)
    c.up()
    until(lambda: c.admin("accept-loss")[1].get("lost"), 30) or unset("no alarm")
    cli("cluster", "accept-loss", c.dir, "--yes")
ann = c.key("ann")
kinds = lambda: [it.kind for it in admin.at(admin.latest()).conflicts()]


def kill_once_saved():
    until(lambda: admin.read("a") and admin.token != before, 30, 0)
    c.signal(9, "east-1")


for n in range(10):
    admin = ogv.connect(c.url())
    before = admin.latest()
    (killing := threading.Thread(target=kill_once_saved)).start()
    with contextlib.suppress(ogv.NotConfirmed):  # So many files take a while to try.
        ogv.connect(c.url(), key=ann, timeout=3).land(
            *(ogv.create(f"{n}/{k}", "") for k in range(8000)), message="wide"
        )
    killing.join()
    c.up()
    admin = ogv.connect(c.url())
    if until(kinds, 5):
        verdict(until(lambda: kinds() == ["held_change"], 30), kinds())
unset("no claim was left pending")
