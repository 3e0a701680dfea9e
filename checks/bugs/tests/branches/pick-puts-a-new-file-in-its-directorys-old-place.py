"""After a release, main renames a package. A fix then adds a module to it, and imports that from an old one. It is picked to the release line.
Wrong: the import goes to the old directory and the module to the new one, so the release is broken, and `pick` says only `Landed`.
Right: the module is beside the others, or the pick is refused, or it names that file. `CONTROL=1` leaves the rename out."""

# Known issue: Picking a fix to a release line that predates a directory rename silently puts new files under the new name, apart from the rest. [wrong answer]

from desk import *

ada, work, package = up(), ROOT / "work", "shop" if CONTROL else "store"
create(ada, {"shop/cart.py": "import os\n\ntotal = 0\n", "shop/tax.py": "RATE = 7\n"})
cli("tag", "v1")
cli("branch", "release/1", "--from", "v1")
cli("clone", os.environ["OGV_URL"], work)
CONTROL or (cli("mv", "shop", "store", cwd=work), cli("land", "-m", "Rename the package", cwd=work))
put(f"work/{package}/bounds.py", "MOST = 99\n")
put(f"work/{package}/cart.py", "import os\nfrom . import bounds\n\ntotal = 0\n")
fix = cli("land", "-m", "Limit the cart", cwd=work)["op"]

picked = execute("pick", fix, "--branch", "release/1")
said, files = picked.stdout + picked.stderr, [it["path"] for it in cli("ls", "--branch", "release/1")["files"]]
verdict("shop/bounds.py" in files or picked.returncode == 1 or "bounds.py" in said, said, files)
