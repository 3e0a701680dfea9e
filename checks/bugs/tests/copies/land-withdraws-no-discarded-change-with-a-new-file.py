"""Two separate lands of Bob's are held, and each has a new file. He merges, gives all of the second up, and lands the first.
Wrong: the second is then in no tree, conflict or file, and nothing has said so.
Right: "A change of which you discard every file stays in its conflict" (working-copies.md).
With CONTROL=1 the first has no new file.
"""

from desk import *

ada, copy = up(), ROOT / "copy"
create(ada, {"f": "1\n", "g": "1\n"})
new_key("bob")
cli("clone", os.environ["OGV_URL"], copy, who="bob")
for path in "fg":
    ada.land(ada.read(path).write("ada\n"), message="Ada")
    put(copy / path, f"bob's {path}\n")
    CONTROL and path == "f" or put(copy / f"test_{path}", f"a test of {path}\n")
    need(cli("land", "-m", f"Change {path}", cwd=copy)["held"], "the land is not held")
cli("sync", "--merge", cwd=copy)
cli("sync", "--discard", "g", "test_g", cwd=copy)
(copy / "test_g").unlink(missing_ok=True)
need(ada.latest() and ada.conflicts("g"), "the discard has closed the conflict")
put(copy / "f", "ada\nbob's f\n")
said = cli("land", "-m", "Merge f", cwd=copy)
files = tree(ada)
verdict(bool(ada.conflicts("g")), files, "conflicts:", ada.conflicts(), said)
