# Needs version 0.2.
# Input: with 0.2.0, Bob's edit is held as Ada has deleted the file, and `sync --merge` sets it aside as `a.yours`. He upgrades, and lands another file.
# Without the fix: the held edit is "withdrawn, as you took it back", so it is in no tree or conflict. Right: it stays held while `a.yours` is there. CONTROL=1: no 0.2.0.
from single import *

old = OGV if CONTROL else OGV_0_2
serve()
key("bob")
fill({"a": numbers(9), "z": "z\n"})
w = ROOT / "w"
cli("clone", os.environ["OGV_URL"], w, "--key", ROOT / "bob.key", binary=old)
repo = ogv.connect()
repo.land(repo.read("a").delete(), message="Delete")
put(w / "a", numbers(9) + "bob\n")
cli("land", "-m", "Edit", cwd=w, binary=old)["held"] or unset("not held")
cli("sync", "--merge", cwd=w, binary=old)
put(w / "z", "other\n")
done = run("land", "-m", "Other work", cwd=w)
repo.latest()
verdict(repo.conflicts(), done.stdout + done.stderr)
