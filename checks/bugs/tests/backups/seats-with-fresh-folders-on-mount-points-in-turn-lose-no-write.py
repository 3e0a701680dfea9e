"""Two of three seats restart before their volumes, one after the other, and their folders have no note of those.
The third goes down, and Ada lands files.
Wrong: one is acknowledged, and is gone once the volumes are mounted. Right: each is refused, or stays."""

from volumes import *

judge_seats_that_start_in_turn(fresh=True)
