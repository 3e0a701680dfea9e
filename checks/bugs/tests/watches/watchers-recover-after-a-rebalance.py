# Benchmark: a_watcher_needs_no_replay_when_the_same_shards_move_in_every_region_at_once
"""Six nodes hold a steady load of watchers. An admin drains one node of each region.
Right: no file is replayed for a watcher, each held edit is told once, and 45 s later the rate is back and nobody is catching up.
CONTROL=1 leaves the rebalance out. It takes about 120 s, on four cores.
"""

from storms import *

c = small_cluster("--nodes", "6")
storm = Storm(c, 30)
if not CONTROL:
    cli("cluster", "rebalance", c.dir, "--drain", "east-2,west-2,north-2", "--timeout", "90")
storm.judge()
