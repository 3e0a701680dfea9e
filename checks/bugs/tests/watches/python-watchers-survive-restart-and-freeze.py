# Runs alone: it measures a load.
"""Input: that of the script that it runs, but `ogv bench` has its usual number of clients, and one Python process in east has 1,250 more agents
that only wait in `watch(mine=True)`.
Wrong: as there, and worse. `next_update` does not use the stream that the benchmark's clients use, so a fix to that
stream alone passes there and fails here. HTTP's `/v1/watch?mine=true` calls the same function.
Right: as there. Needs the `ogv` package, built from the same source.
"""

import os
import sys

script = os.path.join(
    os.path.dirname(os.path.abspath(__file__)), "cluster-recovers-from-restart-and-freeze.py"
)
os.execv(sys.executable, [sys.executable, script, "python"])
