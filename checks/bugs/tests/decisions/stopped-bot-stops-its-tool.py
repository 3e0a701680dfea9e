"""A supervisor sends SIGTERM to `ogv resolve`, whose merge tool hangs.
Wrong: the tool runs on for good. Right: it ends with the bot. `CONTROL=1` has a tool that ends by itself."""

# Known issue: Stopping `ogv resolve` with SIGTERM leaves a hung merge tool running. [broken promise]

from office import *

start({"deps.lock": "1\n"}, "ada", "bob")
for name in ("ada", "bob"):
    put(f"{name}/deps.lock", f"1\n{name}\n")
    at(name, "land", "-m", "Add")
beats = ROOT / "beats"
bot = spawn(OGV, "resolve", f"*.lock=run:while echo . >>{beats}; do sleep .1; {'exit 1;' * CONTROL} done")
until(beats.exists, 30) or unset("the tool did not run")
bot.terminate()
bot.wait(30)


def is_still():
    size = beats.stat().st_size
    time.sleep(2)
    return beats.stat().st_size == size


verdict(until(is_still, 6))
