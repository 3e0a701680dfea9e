# A moves `b` down, and writes a line in its place. B's insertion at its new place is held, and is kept. Neither has deleted `b`.
# With CONTROL=1, A writes its line at the end.
from story import *

A, B = start("AB")
(f,) = files(f="a b c d e f g h i")
A.put(f, "a c d e f g b h i A1" if CONTROL else "a A1 c d e f g b h i")
kept = B.put(f, "a b c d e f g B1 h i")
scene(held() == ["B1"])
said = B.run("decide", only_conflict().id, "--keep", kept, "--at", admin().latest())
scene("error" not in said)
verdict(all(text("f").split().count(word) == 1 for word in ("b", "A1", "B1")), said)
