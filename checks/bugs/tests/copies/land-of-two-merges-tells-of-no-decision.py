"""Two lands of Bob's are held: an edit, and a new file at a path that Ada has taken. He merges both, and lands.
Wrong: it lands, but fails with "somebody has just kept the held change". Nobody has decided anything.
Right: it succeeds. With CONTROL=1 only the new file is held.
"""

from desk import *

ada, copy = up(), ROOT / "copy"
create(ada, {"f": "1\n"})
new_key("bob")
cli("clone", os.environ["OGV_URL"], copy, who="bob")
ada.land(ada.read("f").write("ada\n"), ogv.create("new", "ada\n"), message="Ada")
paths = ["new"] if CONTROL else ["f", "new"]
for path in paths:
    put(copy / path, "bob\n")
    need(cli("land", "-m", f"Change {path}", cwd=copy)["held"], "the land is not held")
cli("sync", "--merge", cwd=copy)
(copy / "new.yours").unlink()
for path in paths:
    put(copy / path, "ada\nbob\n")
status, said = run("land", "-m", "Merge", cwd=copy)
verdict(status == 0, said, tree(ada))
