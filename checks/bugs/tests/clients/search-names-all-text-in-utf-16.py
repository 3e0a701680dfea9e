"""A file in UTF-16 has over 64 KiB, and the word that is searched for. So has one on a branch, and each has an image beside it.
Wrong: `grep` says nothing of them. Right: it names them, and not the images. `CONTROL=1` makes them small."""

from single import *

text = ("CAPTION OldName\r\n" * (1 if CONTROL else 3000)).encode("utf-16")
image = b"\x89PNG\0\0\0\r" + os.urandom(100_000)
serve()
fill({"large.rc": text, "large.png": image})
w = clone("w")
cli("switch", "--new", "work", cwd=w)
write(w, {"own.rc": text[2:], "own.png": image[1:]})
cli("land", "-m", "Add", cwd=w)
# The second search goes by the sieves that the first has made.
named = [[it["path"] for it in cli("grep", "OldName", cwd=at, check=False)["skipped"]] for at in (ROOT, ROOT, w)]
verdict(named == [["large.rc"], ["large.rc"], ["large.rc", "own.rc"]], named)
