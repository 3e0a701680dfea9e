# Input: a paused node has a post in its socket, which another has refused for good as its key had expired. The key is renewed, and the change is made again. A third node dies, and the first wakes.
# Without the fix: it takes the post, as the dead node might have a copy, and the line is there twice. Right: it is there once. CONTROL=1 wakes it before the renewal.
from storelab import *

judge_late_copy(lambda c: c.kill("north-1"))
