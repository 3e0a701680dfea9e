# Input: an idle node with `--memory-mib 200`, which uses about 45 MiB. A binary of 100 KB lands. Then `cat`, `show` and `undo`.
# The bug was: each waits out its timeout and fails with `overloaded`, every time. The call holds 20 MiB, and waits for 20 more that it alone keeps out.
# Right: an idle node answers, or refuses to start with a limit under which it cannot. With 256 MiB it answers.
from stress import *

(node,) = up({"east": 1}, "--memory-mib", 256 if CONTROL else 200)
op = ogv.connect().land(ogv.create("logo.png", b"\0" + os.urandom(100_000)), message="Add").op
commands = [("cat", "logo.png"), ("show", op), ("undo", op)]
answers = [cli("--timeout", 8, *it, check=False).get("error", {}).get("code", "ok") for it in commands]
verdict(
    set(answers) == {"ok"}, f"{answers}, with {node.metrics()['resident_bytes'] / 2**20:.0f} MiB resident"
)
