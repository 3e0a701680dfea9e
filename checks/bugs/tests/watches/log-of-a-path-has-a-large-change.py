# Input: one change makes three files of 3 MB. The log of each is asked for.
# Wrong: the log of the last file is empty, and no log of a path has the change's id.
# Right: each has it. CONTROL=1 makes the files small.
from story import *

[A] = start("A")
body = lambda name: "".join(f"{name} line {i} {'x' * 40}\n" for i in range(10 if CONTROL else 60_000))
op = A.land(*(ogv.create(f"big/{name}", body(name)) for name in "abc"))
logs = {path: [it["op"] for it in cli("log", path)["operations"]] for path in ("big", "big/a", "big/c")}
lab.verdict(
    all(op in log for log in logs.values()),
    op[:8],
    {path: [it[:8] for it in log] for path, log in logs.items()},
)
