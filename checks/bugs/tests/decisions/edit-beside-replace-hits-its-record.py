# Input: Ann adds a record after the first with `replace`. From an older read, Bob turns `enabled` off in the second record.
# Wrong: both are "landed" and there is no conflict, but Ann's new record is off and the second is still on. Her replace was made by a diff, which slid.
# Right: the second record is off, as when Ann gives the same lines to `splice` (CONTROL=1), or else Bob's edit is held.
from clusterlab import *

cluster = Cluster(*PATIENT, *ONE)
ann, bob = cluster.client("ann"), cluster.client("bob")
record = lambda name, enabled="true": f'[[job]]\nenabled = {enabled}\nretries = 3\nname = "{name}"\n'
ann.land(ogv.create("jobs.toml", record("first") + record("second")), message="base")
bob.latest()
hers, his = ann.read("jobs.toml"), bob.read("jobs.toml")
add = (
    hers.splice(4, 4, record("new"))
    if CONTROL
    else hers.replace('name = "first"\n', 'name = "first"\n' + record("new"))
)
ann.land(add, message="Add a job")
landed = bob.land(his.replace(record("second"), record("second", "false")), message="Stop the second job")
now = bob.read("jobs.toml").text
is_right = landed.held or now == record("first") + record("new") + record("second", "false")
verdict(is_right, f"held: {landed.held}, conflicts: {len(bob.conflicts())}, text: {now!r}")
