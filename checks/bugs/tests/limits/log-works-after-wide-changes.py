# Input: 16,000 files with paths of 500 bytes (the limit is 4,096), and ten changes to all of them.
# The bug was: `ogv log -n 1` and `ogv undo --author` fail with the final error `too_large`, "ask for less". A page is sized before its paths are filled in.
# Right: the log comes in pages that fit. With paths of 50 bytes it does.
from stress import *

up()
repo, part = ogv.connect(), "d" * (22 if CONTROL else 250)
paths = [f"{part}/{part}/{n}" for n in range(16_000)]
repo.land(*[ogv.create(path, "start\n") for path in paths], message="Add")
worker = agent(repo, "worker")
for n in range(10):
    assert not worker.land(
        *[file.write(f"{n}\n") for file in worker.read_many(paths)], message="Codemod"
    ).held
commands = [("log", "-n", 1), ("undo", "--author", "worker", "--dry-run")]
errors = [cli(*command, check=False).get("error", {}).get("message") for command in commands]
verdict(not any(errors), errors)
