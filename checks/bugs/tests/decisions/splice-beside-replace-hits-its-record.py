# Input: one change of one file. A `replace` adds a record after the first, and a `splice` turns `enabled` off in the second. They do not overlap or touch.
# Wrong: "landed", but the new record is off and the second is still on. The replace is made by a diff, which slides past the spliced line.
# Right: python.md says that each edit is about the text as it was read. The second record is off, as when both edits are splices (CONTROL=1).
from clusterlab import *

ann = Cluster(*PATIENT, *ONE).client("ann")
record = lambda name, enabled="true": f'[[job]]\nenabled = {enabled}\nretries = 3\nname = "{name}"\n'
ann.land(ogv.create("jobs.toml", record("first") + record("second")), message="base")
file = ann.read("jobs.toml")
add = (
    file.splice(4, 4, record("new"))
    if CONTROL
    else file.replace('name = "first"\n', 'name = "first"\n' + record("new"))
)
landed = ann.land(add, file.splice(5, 6, "enabled = false\n"), message="Add a job, and stop the second")
now = ann.read("jobs.toml").text
verdict(
    now == record("first") + record("new") + record("second", "false"), f"held: {landed.held}, text: {now!r}"
)
