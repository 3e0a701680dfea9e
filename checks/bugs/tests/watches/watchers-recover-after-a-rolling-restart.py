# Benchmark: a_watcher_needs_no_replay_when_every_node_has_restarted
"""Three nodes hold a steady load of watchers. They are killed and started one at a time, each once all are `ready`.
Right: no file is replayed for a watcher, each held edit is told once, and 45 s later the rate is back and nobody is catching up.
CONTROL=1 leaves the restarts out. It takes about 110 s, on four cores.
"""

from storms import *

c = small_cluster("--nodes", "3")
storm = Storm(c, 30)
for node in () if CONTROL else ("north-1", "west-1", "east-1"):
    c.kill(node), c.start(node)
    until(c.is_ready, 60, 0.5) or unset(f"{node} did not become ready")
    time.sleep(2)
storm.judge()
