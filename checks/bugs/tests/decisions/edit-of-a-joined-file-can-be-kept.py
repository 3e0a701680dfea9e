"""Input: B's move of `f` to a path that is taken is decided with `--all`, which joins the two files. C's stale edit of `f` is then kept.
Right: C's line is in the joined file, and no line is there twice. CONTROL=1: B's move is dropped.
"""

from story import *

A, B, C = start("ABC")
f, g = files(f="1 2 3", g="g")
move = B.repo.sign(f.move("new"), g.append("b\n"), message="Move")
A.land(ogv.create("new", "new\n"))
scene(B.repo.send(move).held)
A.decide("--drop" if CONTROL else "--all")
edit = C.put(f, "1 c 3")
said = [A.run("decide", it.id, "--keep", edit, "--at", admin().latest()) for it in conflicts()]
words = " ".join(map(text, tree())).split()
verdict((words.count("c"), words.count("1")) == (1, 1), said)
