"""Bob saves a file as most programs do, with no fsync, and lands it. The power fails. Then he lands another file.
Wrong: the index has outlived the cut and the file's bytes have not, so the second land empties the file on main.
Right: main keeps the landed text. `CONTROL=1` flushes the disk before the cut. The cut is a copy of an ext4 image with default options."""

# Needs root: it mounts a loop device

from desk import *


def sh(*args):
    done = subprocess.run(list(map(str, args)), capture_output=True, check=False)
    need(done.returncode == 0, done)


ada = up()
create(ada, {"notes": "one\n"})
sh("truncate", "-s", "32M", ROOT / "before.img")
sh("mkfs.ext4", "-q", ROOT / "before.img")
sh("mkdir", ROOT / "before", ROOT / "after")
sh("mount", "-o", "loop", ROOT / "before.img", ROOT / "before")
cli("clone", os.environ["OGV_URL"], ROOT / "before/work")
put(ROOT / "before/work/cart.py", "total = 0\n")
cli("land", "-m", "Cart", cwd=ROOT / "before/work")
if CONTROL:
    sh("sync", "-f", ROOT / "before")
sh("cp", ROOT / "before.img", ROOT / "after.img")
sh("umount", ROOT / "before")
sh("mount", "-o", "loop", ROOT / "after.img", ROOT / "after")
put(ROOT / "after/work/notes", "one\ntwo\n")
done = execute("land", "-m", "Notes", cwd=ROOT / "after/work")
sh("umount", ROOT / "after")
verdict(tree(ada).get("cart.py") == "total = 0\n", done.stdout, done.stderr, tree(ada))
