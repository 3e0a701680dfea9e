"""Three new leaves restart before their volumes, and their folders have no note of those.
A rebalance makes a group of them, and Ada lands files.
Wrong: one is acknowledged, and is gone once the volumes are mounted. Right: each is refused, or stays."""

from volumes import *

judge_leaves_that_are_seated(fresh=True)
