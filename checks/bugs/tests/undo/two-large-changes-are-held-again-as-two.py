"""B has two held changes, each over 1 MiB and so sent in parts. An undo of B drops both, and that undo is undone.
Wrong: they come back as one held change. Right: two, as before."""

from story import *

A, B, C, D, E = start()
[f] = files(f="1 2 3 4")
A.put(f, "a 2 3 a")
big = "".join(f"line {number}\n" for number in range(70_000))
for name, words in [("g", "b 2 3 4"), ("h", "1 2 3 b")]:
    B.land(f.write(lines(words)), *(ogv.create(f"{name}{number}", big) for number in range(3)))
scene(len(conflicts()) == 2)
E.undo(E.undo("--author", "B")["op"])
count = len(conflicts())
print("right:" if count == 2 else "FAULT:", f"{count} open conflicts")
raise SystemExit(count != 2)
