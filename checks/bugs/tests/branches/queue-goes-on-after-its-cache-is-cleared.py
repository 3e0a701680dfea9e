"""A queue runs with `--allow-write CACHE`, and its operator removes that directory.
Right: the next branch is not blamed. `CONTROL=1` removes only what is in the cache."""

from desk import *

ada, cache = up(), ROOT / "cache"
create(ada, {"src/a": "a\n"})
new_key("ci", "--agent"), new_key("bob")
cli("protect", "src", "--test", "unit", "--tester", "ci")
options = ("--as", "unit", f"--allow-write={cache}", "--", "mkdir", "-p", cache / "debug")
queue = spawn(OGV, "--json", "--key", ROOT / "ci.key", "queue", *options, stdout=subprocess.PIPE, text=True)


def offer(name):
    """What the queue says once it has merged or failed that branch, or None if it has ended."""
    ada.latest(), ada.start_branch(name), ada.on(name).land(ogv.create(f"src/{name}", "x\n"), message=name)
    cli("approve", name, who="bob")
    return next((it for it in map(json.loads, queue.stdout) if it["merged"] or it["failed"]), None)


(offer("first") or {}).get("merged") or unset("the first branch was not merged")
shutil.rmtree(cache / "debug" if CONTROL else cache)
said = offer("second")
verdict(not (said and said["failed"]), said)
