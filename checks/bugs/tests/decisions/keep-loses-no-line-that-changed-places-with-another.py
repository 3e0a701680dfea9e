"""A swaps two lines: between two files, or in a file that has each twice. B's stale edit of the line above one of them is kept.
Wrong: the tree has one `unlock()` fewer, though neither side removed one. Right: it has as many as before, or the keep is refused,
and a merged file then decides it. CONTROL=1: both are in one file, which has each once."""

from story import *

A, B, C = start("ABC")
wrong = []
for case, rest, other in [
    ("files", "", "q {1} r"),
    ("repeated", "{1} 4 lock() 5 unlock()", "q"),
]:
    shapes = ["top {0} 1 2 3 {1} 4", "q"] if CONTROL else ["top {0} 1 2 3 " + rest, other]
    before, after = ([it.format(*pair) for it in shapes] for pair in [("lock()", "unlock()"), ("unlock()", "lock()")])
    seen = files(**{f"{case}/p": before[0], f"{case}/q": before[1]})
    A.land(*(file.write(lines(new)) for file, old, new in zip(seen, before, after) if old != new))
    b = B.put(seen[0], before[0].replace("top", "TOP"))
    if "merged file" in C.run("decide", only_conflict().id, "--keep", b, "--at", admin().latest()).get("error", ""):
        C.merge(after[0].replace("top", "TOP"))
    got = " ".join(text(it.path) for it in seen).split()
    wrong += [case] * ("TOP" not in got or got.count("unlock()") != " ".join(before).count("unlock()"))
verdict(not wrong, wrong)
