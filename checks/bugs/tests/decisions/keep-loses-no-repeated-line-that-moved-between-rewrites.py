"""A rewrites two blocks, and moves one of the file's two `lock`s from one into the other. B's stale edit of either block is kept.
Wrong: the file has one `lock`, or three. Right: it has two, or the keep is refused. CONTROL=1: the file has only the one that moves."""

from story import *

A, B, C = start("ABC")
top = "top" if CONTROL else "lock"
shape = top + " 0 {} 1 2 3 4 5 6 7 8 {} 9"
counts = []
for path, kept in (("f", ("b", "s t lock u")), ("g", ("p q r", "b t lock u"))):
    [f] = files(**{path: shape.format("p q r", "s t lock u")})
    A.put(f, shape.format("a1 a2 lock a3", "a4 a5 a6"))
    C.decides("--keep", B.put(f, shape.format(*kept))) or C.decide("--drop")
    counts.append(text(path).count("lock") - f.text.count("lock"))
verdict(counts == [0, 0], counts)
