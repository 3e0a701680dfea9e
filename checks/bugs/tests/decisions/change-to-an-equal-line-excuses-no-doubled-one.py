"""A file has `lock` twice, and C removes the second. A and B both move the first, and all is kept. C's edit comes just before
they read, where a cluster cannot tell that they had seen it, and then after their edits.
Wrong: the file has `lock` twice again, in silence. Right: it has one, as the decision is refused. CONTROL=1: C's line is another."""

from story import *

A, B, C = start("ABC", shape=("--nodes", "3", "--regions", "3"))
for who, node in zip((A, B, C), cluster_up("c")):
    who.repo = ogv.connect(node["url"], key=who.key)
twin, counts = "other" if CONTROL else "lock", []
for number in range(9):
    path, is_late = f"f{number}", number % 3 == 2
    files(**{path: f"0 1 2 lock 3 4 5 6 7 8 {twin} 9"})
    remove = lambda: C.put(path, text(path).replace(f"8 {twin}", "8"))
    is_late or remove()
    f, words = read(path), text(path)
    A.put(f, words.replace("2 lock 3 4 5", "2 3 4 5 lock"))
    B.put(f, "lock " + words.replace("2 lock", "2"))
    is_late and remove()
    C.decides("--all") or C.decide("--drop")
    counts.append(text(path).count("lock"))
verdict(counts == [1] * 9, counts)
