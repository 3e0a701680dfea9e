"""An edit that has stalled gives way to later work, although every node has restarted since.

West-1 seals a program's edit just as it is cut off. Ada then lands an edit of that line, which she had signed earlier.
Seconds later all nodes are killed, and start again with the partition healed.

Wrong: the late edit pushes Ada's out of the tree for good.
Right: hers is back within moments.
CONTROL=1 kills no node.
"""

from storelab import *

judge_late_edit_across_a_restart(before=0, after=4)
