"""Two separate lands of Bob's are held, one of `f` and one of `g`. He merges, gives the merge of `g` up, and lands `f`.
Wrong: his change to `g` is then in no tree, conflict or file, and nothing has said so.
Right: `sync --discard` "leaves the conflict open", as `switch` tells him. A land replaces only the change that it has.
With CONTROL=1 he lands `f` before his land of `g`, so the two are never merged together.
"""

from desk import *

ada, copy = up(), ROOT / "copy"
create(ada, {"f": "1\n", "g": "1\n"})
new_key("bob")
cli("clone", os.environ["OGV_URL"], copy, who="bob")


def hold(path):
    ada.land(ada.read(path).write("ada\n"), message="Ada")
    put(copy / path, f"bob's {path}\n")
    need(cli("land", "-m", f"Change {path}", cwd=copy)["held"], "the land is not held")


def land_f():
    put(copy / "f", "ada\nbob's f\n")
    return cli("land", "-m", "Merge f", "f", cwd=copy)


hold("f")
if CONTROL:
    cli("sync", "--merge", cwd=copy)
    land_f()
hold("g")
cli("sync", "--merge", cwd=copy)
cli("sync", "--discard", "g", cwd=copy)
need(ada.latest() and ada.conflicts("g"), "the discard has closed the conflict")
said = land_f()
files = tree(ada)
verdict(bool(ada.conflicts("g")), files, "conflicts:", ada.conflicts(), said)
