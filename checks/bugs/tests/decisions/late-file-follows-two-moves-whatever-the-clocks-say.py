"""A moves `src` to `lib` while the cluster's clock is 20 s ahead. It is set right, and B moves `lib` to `pkg`. A copy from before both lands `src/new`.
Wrong: it lands as `lib/new`, alone in a directory that has gone, with no conflict. Right: it is `pkg/new`, or waits in a conflict.
CONTROL=1 leaves the clock alone. Needs `faketime`."""

# Known issue: If the cluster's clock is set back between two moves of a directory, a late new file silently follows only the first. [wrong answer]

from story import *

A, B, C = start("ABC")
files(**{"src/a": "1"})
copy = ROOT / "copy"
lab.cli("clone", os.environ["OGV_URL"], copy, "--key", C.key)
faked = subprocess.check_output(["faketime", "-f", "+0s" if CONTROL else "+20s", "env", "-0"], text=True)
ahead = dict(it.split("=", 1) for it in faked.split("\0") if it.startswith(("LD_PRELOAD=", "FAKETIME=")))
for who, clock, move in [(A, ahead, ("src", "lib")), (B, {}, ("lib", "pkg"))]:
    cli("cluster", "down", f"{ROOT}/c")
    env = {**os.environ, **clock, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    subprocess.run([OGV, "cluster", "up", f"{ROOT}/c"], env=env, check=True, stdout=subprocess.DEVNULL)
    who.repo = ogv.connect(key=who.key)
    who.land(ogv.move_directory(*move))
put(copy / "src/new", "new\n")
lab.cli("land", "-m", "Add", cwd=copy)
verdict("lib/new" not in tree() and ("pkg/new" in tree() or conflicts()))
