"""Ada lands a file, and every node is killed at once. Two seats, and then all three, start on the empty directories under their
volumes, and are restarted there. The admin, with no token, reads and lands. Then they start on the volumes.
Wrong: an empty tree is shown as complete, or the land is acknowledged, or there is no alarm.
Right: none of that, and on the volumes all is as it was. `CONTROL=1` leaves the volumes mounted."""

from storelab import *

c = Cluster()
at = ("--url", c.url(), "--timeout", "4")
c.client("ada").land(ogv.create("first", "text\n"), message="Start")
c.kill(*c.names)
for node in () if CONTROL else c.names:
    os.rename(c.data(node), ROOT / node)

wrong = []
for nodes in c.names[:2], c.names, c.names:
    c.start(*nodes)
    CONTROL or until(lambda: any(c.metrics(it).get("alarms") for it in nodes), 40) or wrong.append("no alarm")
    # The admin's key is in the genesis, so even an empty tree knows it.
    listed = execute("ls", *at)
    if not listed.returncode and "first" not in listed.stdout and "warning" not in listed.stderr:
        wrong.append("an empty tree")
    put("files/second", "text\n")
    CONTROL or execute("import", "files", *at).returncode or wrong.append("a write")
    c.kill(*nodes)

for node in () if CONTROL else c.names:
    shutil.rmtree(c.data(node))
    os.rename(ROOT / node, c.data(node))
c.start(*c.names)
c.wait_ready() or wrong.append("not ready on the volumes")
c.client("bob").land(ogv.create("third", "text\n"), message="Add")
paths = [it.path for it in c.client("ada").ls()]
verdict(not wrong and not c.alarms() and paths == ["first", "third"], wrong, c.alarms(), paths)
