"""`f` is turned into a link, and an edit of its lines is held. An older file is restored, and waits for the path `f`.
Happens: keeping the held edit saves nothing, however often it is tried. Right: it is kept, and `f` is a regular file again."""

from story import *

A, B, C, D, E = start()
[older] = files(f="first")
A.land(older.delete())
B.put(older, "first b")
[f] = files(f="1 2")
A.land(f.write("target"), f.chmod("symlink"))
edit = D.put(f, "1 d")
C.decide("--keep", "B", conflict=only_conflict("deleted_and_edited"))
scene(read("f").mode == "symlink" and only_conflict("path_taken"))
result = C.run("decide", only_conflict("content").id, "--keep", edit, "--at", admin().latest())
verdict(tree().get("f") == "1 d@D" and read("f").mode == "file", f"saved: {result.get('saved', result)}")
