"""Bob's insertion is held, and he merges it above Ada's. It is dropped, he syncs, and adds a line above his own. The drop is
undone, and all is kept. He runs `sync --merge`.
Wrong: his file has his line twice, with no markers, and that lands. Right: it is there once, or the file has markers.
CONTROL=1: he adds no line."""

# Known issue: `sync --merge` can silently duplicate your line if it was dropped, you added a line above it, and it was then restored and kept. [wrong answer]

from story import *

A, B, C = start("ABC")
[f] = files(f="1 2 3")
copy = ROOT / "copy"
lab.cli("clone", os.environ["OGV_URL"], copy, "--key", B.key)
A.put(f, "1 2 ada 3")
put(copy / "f", lines("1 2 bob 3"))
lab.cli("land", "-m", "First", cwd=copy)
lab.cli("sync", "--merge", cwd=copy)
put(copy / "f", lines("1 2 bob ada 3"))
drop = C.decide("--drop")
lab.cli("sync", "--merge", cwd=copy)
CONTROL or put(copy / "f", lines("1 2 new bob ada 3"))
C.undo(drop)
C.decide("--all")
lab.cli("sync", "--merge", cwd=copy, check=False)
got = (copy / "f").read_text()
verdict(got.split().count("bob") == 1 or "<<<<<<<" in got, got.split())
