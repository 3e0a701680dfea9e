"""Three new leaves restart before their volumes, and their folders have no note of those.
A rebalance makes a group of them, and Ada lands files.
Wrong: one is acknowledged, and is gone once the volumes are mounted. Right: each is refused, or stays."""

# Known issue: A leaf whose folder is read-only, or is copied afresh at each start, cannot tell that it runs on a mount point. If a rebalance makes a group of such leaves, mounting their volumes hides what they have saved, with an alarm. Keep the folder writable, or check the mounts before a rebalance. [lost work]

from volumes import *

judge_leaves_that_are_seated(fresh=True)
