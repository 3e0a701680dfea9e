# Input: a paused node has a post in its socket, which another has refused for good as its key had expired. The key is renewed, and the change is made again.
# The node that refused it restarts, the third dies, and the first wakes.
# Without the fix: it takes the post, and the line is there twice. Right: it is there once. CONTROL=1 wakes it before the renewal.
from storelab import *


def restart_and_kill(c):
    c.kill("west-1")
    c.start("west-1")
    until(lambda: c.health("west-1") in ("recovering", "ready"), 30)
    c.kill("north-1")


judge_late_copy(restart_and_kill)
