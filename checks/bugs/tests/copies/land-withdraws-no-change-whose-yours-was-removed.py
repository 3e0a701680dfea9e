"""Two separate lands of Bob's are held, of `f` and of an image. He merges, removes the image's `.yours`, and lands `f`.
Wrong: his image is then in no tree, conflict or file, and nothing has said so.
Right: that file "counts as discarded", and "a change of which you discard every file stays in its conflict" (working-copies.md).
With CONTROL=1 he also runs `sync --discard`.
"""

from desk import *

ada, copy = up(), ROOT / "copy"
create(ada, {"f": "1\n", "image": b"\0old"})
new_key("bob")
cli("clone", os.environ["OGV_URL"], copy, who="bob")
for path, start in ("f", b""), ("image", b"\0"):
    ada.land(ada.read(path).write(start + b"ada\n"), message="Ada")
    put(copy / path, start + b"bob\n")
    need(cli("land", "-m", f"Change {path}", cwd=copy)["held"], "the land is not held")
cli("sync", "--merge", cwd=copy)
(copy / "image.yours").unlink()
CONTROL and cli("sync", "--discard", "image", cwd=copy)
put(copy / "f", "ada\nbob\n")
said = cli("land", "-m", "Merge f", "f", cwd=copy)
files = tree(ada)
verdict(bool(ada.conflicts("image")), files, "conflicts:", ada.conflicts(), said)
