# Benchmark: a_watcher_needs_no_replay_when_its_own_notices_have_filled_every_view
"""Three regions with `regional` placement hold a steady load of watchers, and west is cut off for 30 s. The caches are small, as
the load is, so the heal makes more notices than fit in memory.
Right: no file is replayed for a watcher, each held edit is told once, and 45 s later the rate is back and nobody is catching up.
CONTROL=1 leaves the partition out. It takes about 130 s, on four cores.
"""

from storms import *

c = small_cluster("--nodes", "3", "--placement", "regional")
c.admin("down")
for file in Path(c.dir).glob("nodes/*/node.toml"):
    file.write_text("cache_mib = 64\n" + file.read_text())
c.up()
storm = Storm(c, 20)
if not CONTROL:
    cli("cluster", "cut", c.dir, "west"), storm.at(50), cli("cluster", "heal", c.dir)
storm.judge()
