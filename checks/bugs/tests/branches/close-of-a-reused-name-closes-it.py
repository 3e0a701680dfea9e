"""Input: one node. `ogv close fix` is saved, but its answer is lost. The user sees that the branch is closed, and does
not repeat it. The name is used again for other work, which `ogv close fix` is then to give up.
Wrong: it sends the old operation, says "Closed" and exits with 0. The branch is still open, and can be merged.
Right: the branch is closed, or the command fails.
CONTROL=1: the first answer arrives.
"""

from wires import *

admin = up()
admin.land(ogv.create("src/f", "old\n"), message="start")

cli("branch", "fix")
admin.latest()
admin.on("fix").land(ogv.create("first", "1\n"), message="first")
unanswered(admin, "close", "fix")
cli("branch", "fix")["status"] == "closed" or unset("the first close was not saved")
cli("branch", "fix", "--new")
admin.latest()
admin.on("fix").land(ogv.create("second", "2\n"), message="second")
status, answer = run("close", "fix")
now = cli("branch", "fix")["status"]
verdict(status != 0 or now == "closed", "close gave", status, answer, "and the branch is", now)
