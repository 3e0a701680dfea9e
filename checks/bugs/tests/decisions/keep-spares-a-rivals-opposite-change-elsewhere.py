"""A turns one flag off, and changes another that was off, far away. B's stale edit of the first is kept.
Wrong: A's second change is taken back, or the first flag is there twice. Right: only the first flag is B's.
Or the keep is refused, and the merged file is taken: A's edit reads just like a move of `off`, which that keep would lose."""

from story import *

A, B, C = start("ABC")
wrong = []
SHAPES = [
    "[a] {} 1 2 3 [b] {} 4 [c] on [d] off",
    "[a] x={} 1 2 3 [b] x={} 4 [c] x=on [d] x=off",
    "[a] x={} 1 2 [b] x={} 3",
]
for number, (shape, second) in enumerate((shape, it) for shape in SHAPES for it in ("on", "yes")):
    [f] = files(**{f"f{number}": shape.format("on", "off")})
    A.put(f, shape.format("off", second))
    if not C.decides("--keep", B.put(f, shape.format("auto", "off"))):
        C.merge(shape.format("auto", second))
    if text(f.path) != shape.format("auto", second):
        wrong.append(f.path)

# One line goes, and two like it come. At least one of those is new.
[g] = files(g="a free() b c d e f g h")
A.put(g, "a b c d free() e f g free() h")
C.decide("--keep", B.put(g, "a drop() b c d e f g h"))
verdict(not wrong and "free()" in text("g"), wrong)
