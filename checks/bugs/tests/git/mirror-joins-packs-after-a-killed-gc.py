"""A `git gc` in a mirror's repository is killed, as by a lack of memory or a loss of power. That leaves `gc.pid`, which Git
passes over once its process is gone, or it is 12 hours old. Two days later, the mirror makes 80 rounds.

Wrong: the mirror takes the file for a gc that is running, and joins no packs. It adds up to five a second, without end.
Right: it joins them, as the manual says, so that a few dozen at most are left.
CONTROL=1: the gc runs to its end.
"""

# Known issue: A stale `gc.pid` left by a killed `git gc` stops the mirror joining packs, so they pile up without limit. [broken promise]

from single import *

serve()
fill({"a": "a\n"})
cli("git", "export", ROOT / "m.git")
pause = "true" if CONTROL else f"touch {ROOT}/paused; sleep 60"
command = ["git", "-C", ROOT / "m.git", "-c", f"gc.recentObjectsHook={pause}", "gc", "-q"]
put("old", "unreachable\n")
old = git("m.git", "hash-object", "-w", ROOT / "old")
os.utime(ROOT / "m.git/objects" / old[:2] / old[2:], (1e9, 1e9))
gc = start(command, start_new_session=True)
if not CONTROL:
    until((ROOT / "paused").exists, 30) or unset("this Git has no gc.recentObjectsHook")
    os.killpg(gc.pid, signal.SIGKILL)
    os.utime(ROOT / "m.git/gc.pid", (time.time() - 2 * 86400,) * 2)
gc.wait(60)

mirror = start([OGV, "--json", "git", "export", ROOT / "m.git", "--follow"], stdout=subprocess.PIPE)
mirror.stdout.readline() or unset("the mirror did not start")
ada = ogv.connect(key=key("ada"))
for n in range(80):
    ada.land(ada.read("a").append(f"{n}\n"), message="Add")
    mirror.stdout.readline() or unset("the mirror ended")
packs = len(list((ROOT / "m.git/objects/pack").glob("*.pack")))
verdict(packs < 50, f"{packs} packs after 80 rounds")
