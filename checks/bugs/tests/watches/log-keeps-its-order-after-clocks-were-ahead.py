"""The nodes' common source of time is a day ahead for a moment, in which one edit lands. Once the clocks are right again,
agents in three regions each build on it, and then land edits strictly one after the other.
Wrong: until that day has passed, the log lists edits before others that were acknowledged earlier, and so `--at OP` has later work.
Right: the log has them in the order in which they entered the tree. CONTROL=1 leaves the clocks alone.
"""

from clocklab import *

order = log_after_clocks_were_ahead(build_on_it=True)
verdict(order == [str(n) for n in range(24)], *order)
