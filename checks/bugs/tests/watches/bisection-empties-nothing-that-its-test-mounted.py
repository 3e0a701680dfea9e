"""The command of a bisection mounts a cache in its copy, and leaves it there.
Wrong: clearing the copy empties the cache. Right: the cache keeps its file, and the change is found."""

from single import *

serve()
fill({"a": "a\n"})
cli("tag", "good")
ogv.connect().land(ogv.create("broken", "b\n"), message="Break")
put("cache/module", "text\n")
test = f"mkdir cache && mount --bind {ROOT}/cache cache && test ! -e broken"
done = run("bisect", "--good", "good", "--", "sh", "-c", test)
until(lambda: subprocess.run(["pgrep", "-f", "ogv-test-"]).returncode == 1, 30) or unset("its helpers still run")
is_kept = (ROOT / "cache/module").exists()
verdict(is_kept and "Break" in done.stdout, f"the cache has its file: {is_kept};", done.stdout, done.stderr)
