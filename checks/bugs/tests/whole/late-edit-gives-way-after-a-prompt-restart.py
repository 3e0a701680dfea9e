"""As `late-edit-gives-way-after-a-restart.py`, but all nodes are killed just after Ada's edit has landed.

Wrong: the program's edit, which had stalled for seconds by then, pushes hers into a conflict for good.
Right: hers is back within moments.
"""

from storelab import *

judge_late_edit_across_a_restart(before=1, after=0)
