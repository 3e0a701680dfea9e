"""As `refused-work-never-turns-up-later.py`, but east stays up. It has checked Bob's work, which waits behind a slow sync.

Wrong: he is told for good that nothing is saved, and east then seals the work.
"""

from refusallab import *

scene = Scene(Cluster(), "east-1")
"error" in scene.east("operations", scene.other_post("g")) and unset("east has no log")
scene.stall(scene.other_post("h"), "900ms")
sender = scene.send(scene.post)
time.sleep(0.1)  # If east has not checked it by then, it is simply refused twice.
scene.judge(afterwards=sender.join)
