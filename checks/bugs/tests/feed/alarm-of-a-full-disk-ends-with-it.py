"""Input: the default cluster. West's disk is full for as long as its view takes to try a commit, and then room is made.
Wrong: the node saves and commits again, but 40 s later it still has the alarm "the view could not be saved, and will be once the
disk allows", and `cluster status --check` fails. That lasts for ten minutes.
Right: a node with a sound disk keeps no alarm of it. The manual gives ten minutes only for damage.
CONTROL=1 does not fill the disk.
"""

# Known issue: After space is freed on a full disk, the node's alarm stays and `cluster status --check` fails for ten minutes. [broken promise]

from storelab import *

c = Cluster(start=False)
small_disk(c, "west-1")
c.start(*c.names)
c.wait_ready() or unset("the cluster did not start")
ada, count = c.client("ada"), iter(range(10**6))
land = lambda: ada.land(ogv.create(f"f{next(count)}", os.urandom(2000).hex() + "\n"), message="more")
if not CONTROL:
    fill_disk(c, "west-1")
    is_raised = lambda: land() and not fill_disk(c, "west-1") and "view" in str(c.alarms())
    until(is_raised, 40, 0.5) or unset(f"the view raised no alarm: {c.alarms()}")
    os.remove(f"{c.data('west-1')}/ballast")
is_well = until(lambda: land() and c.admin("status", "--check")[0] == 0, 40, 1)
verdict(is_well, {name: it["health"] for name, it in c.status().items()}, c.alarms())
