"""The nodes' clocks are a day ahead for one edit, and are set right at once. Edits in three regions follow, one after the other.
Wrong: one whose pack does not yet rest on that edit is listed before earlier ones. Right: they are in order.
CONTROL=1 leaves the clocks alone.
"""

from clocklab import *

order = log_after_clocks_were_ahead(build_on_it=False)
verdict(order == [str(n) for n in range(24)], *order)
