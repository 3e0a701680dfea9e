"""A moves a line from `g` to `f` in two changes, in either order, with three changes between them and many before and after.
B's stale insertion at the paste is kept. Wrong: the line is in neither file. Right: the keep is refused. CONTROL=1: A does nothing else."""

from story import *

A, B, C = start("ABC")
cases = [(order, later) for order in (1, -1) for later in (0, 5, 7, 9, 11, 13, 70)]
for number, (order, later) in enumerate(cases):
    f, g, log, x = f"f{number}", f"g{number}", f"log{number}", f"x{number}"
    seen, cut, _ = files(**{f: "0 1 2", g: f"5 {x} 6", log: "start"})

    def other_work(changes, log=log):
        for _ in range(0 if CONTROL else changes):
            A.land(A.repo.read(log).append("more\n"))

    first, second = [cut.write(lines("5 6")), seen.write(lines(f"0 {x} 1 2"))][::order]
    A.repo.latest()
    other_work(10)
    A.land(first)
    other_work(3)
    A.land(second)
    other_work(later)
    held = B.put(seen, "0 b 1 2")
    result = C.run("decide", only_conflict().id, "--keep", held, "--at", admin().latest())
    if "may have been moved" not in result.get("error", ""):
        verdict(False, order, later, result)
    C.decide("--drop")
verdict(True)
