"""Three nodes take edits while their clocks are a day ahead, and while those are set right. More edits follow, one after the other.
Wrong: those of the node that was ahead the longest are listed after later ones. Right: they are in order.
CONTROL=1 leaves the clocks alone.
"""

from clocklab import *

order = log_after_clocks_were_ahead(build_on_it=False, is_busy=True)
verdict(order == [str(n) for n in range(24)], *order)
