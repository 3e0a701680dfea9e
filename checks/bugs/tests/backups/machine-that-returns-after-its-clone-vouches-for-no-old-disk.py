# Known issue: If a copy of a machine's disk serves on another while a second seat is down, and the first returns with no reboot while the other two are down, answers can lack work. Keep the first machine off. [wrong answer]
"""As `replaced-machine-that-returns-vouches-for-no-old-disk.py`, but the second machine has a copy of the first's disk, and so looks
like that one after a reboot. See journal/restarting-without-a-seat.md. CONTROL=1 reboots the first machine."""

from returning import *

judge_return(is_empty=False)
