# Bob's change with a new lib/new is held. lib moves to pkg, and his `sync --merge` takes the file along. The change is kept, and Ada
# renames the file (WAY=dir: moves pkg again). Bob syncs and lands. It must be there once. CONTROL=1: lib does not move.
from single import *

serve()
key("bob")
repo = ogv.connect()
d = "lib" if CONTROL else "pkg"
repo.land(ogv.create("lib/a", numbers(9)), ogv.create("top", "t\nu\nv\n"), message="Start")
w = clone("w", "--key", ROOT / "bob.key")
repo.land(repo.read("top").replace("u", "ada"), message="Ada")
put(w / "top", "t\nbob\nv\n")
put(w / "lib/new", "n1\nn2\n")
cli("land", "-m", "Bob", cwd=w)["held"] or unset("not held")
CONTROL or repo.land(ogv.move_directory("lib", "pkg"), message="Move")
cli("sync", "--merge", cwd=w)
put(w / "top", "t\nada\nbob\nv\n")
repo.latest()
repo.decide(repo.conflicts()[0], keep_all=True)
repo.land(
    ogv.move_directory(d, "third")
    if os.environ.get("WAY") == "dir"
    else repo.read(f"{d}/new").move(f"{d}/better"),
    message="Rename",
)
for a in ["sync", "--merge"], ["land", "-m", "Bob"]:
    r = execute(*a, cwd=w)
    print(r.stdout, r.stderr)
repo.latest()
got = [f.path for f in repo.checkout() if f.text == "n1\nn2\n"]
verdict(len(got) == 1, got, repo.conflicts())
