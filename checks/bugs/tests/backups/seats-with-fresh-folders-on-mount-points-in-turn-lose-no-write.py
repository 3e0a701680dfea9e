"""Two of three seats restart before their volumes, one after the other, and their folders have no note of those.
The third goes down, and Ada lands files.
Wrong: one is acknowledged, and is gone once the volumes are mounted. Right: each is refused, or stays."""

# Known issue: A node whose folder is read-only, or is copied afresh at each start, takes a mount point for a replaced disk. If most seats of a group start so in turn, mounting their volumes together hides what only they have saved. Keep the folder writable, or mount one volume at a time and wait for `ready`. [lost work]

from volumes import *

judge_seats_that_start_in_turn(fresh=True)
