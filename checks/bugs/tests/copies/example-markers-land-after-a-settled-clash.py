# `doc` has always shown a sync's markers as an example. Bob has a clash in `top`, takes Ada's side, lands and syncs: the copy is clean.
# He adds a line to `doc`. It must land. CONTROL=1: no clash before.
from single import *

serve()
key("bob")
repo = ogv.connect()
doc = "Example\n<<<<<<< yours\nmine\n=======\nhers\n>>>>>>> theirs\n"
repo.land(ogv.create("doc", doc), ogv.create("top", "t\nu\nv\n"), message="Start")
w = clone("w", "--key", ROOT / "bob.key")
repo.land(repo.read("top").replace("u", "ada"), message="Ada")
CONTROL or put(w / "top", "t\nbob\nv\n")
cli("sync", "--merge", cwd=w)
put(w / "top", "t\nada\nv\n")
put(w / "other", "x\n")
cli("land", "-m", "Other", cwd=w)
cli("sync", cwd=w)
print(execute("status", cwd=w).stdout)
put(w / "doc", doc + "More\n")
d = execute("land", "-m", "Doc", cwd=w)
verdict(d.returncode == 0, d.stdout, d.stderr)
