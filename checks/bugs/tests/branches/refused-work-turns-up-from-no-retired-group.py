"""As `refused-work-never-turns-up-later.py`, but the crashed node's group is retired before Bob posts again.

Wrong: he is told for good that nothing is saved, and the work is saved once that node is back.
"""

from refusallab import *

scene = Scene(Cluster(2), "east-2")
"error" in scene.east("operations", scene.other_post("g")) and unset("east has no log")
let_seats_meet()
scene.crash()
cli("cluster", "retire", scene.c.dir, "--group", "1", "--force", "--timeout", "60")
scene.judge()
