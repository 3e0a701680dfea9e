"""Work on a branch that is refused for good, with "nothing is saved", does not turn up later.

Three nodes. Bob posts work on the branch `b` to east, which writes it to its log and crashes before it answers. Ada
closes the branch. Bob posts the same work to west, as the manual says, and gets the final error `invalid`: "nothing is
saved, as the branch b has been closed". East is started again.

Wrong: east's copy is saved after all. The closed branch is open again, with the work that was refused.
Right: the branch stays closed. Or else Bob is told `not_confirmed` while east may have a copy.
CONTROL=1 has east crash before Bob posts.
"""

from refusallab import *

scene = Scene(Cluster(), "east-1")
scene.crash(after_post=not CONTROL)
scene.judge()
