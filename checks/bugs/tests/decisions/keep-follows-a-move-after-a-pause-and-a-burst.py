"""A moves a line from `g` to `f` in two changes with a pause and no change between them, and then lands a burst of other changes.
B's stale edit at the first of the two is kept. Wrong: the line is in neither file, or in both. Right: the keep is refused.
CONTROL=1: there is no pause."""

import time

from story import *

A, B, C = start("ABC")
wrong = []
for number, (first_is, pause, later) in enumerate(
    (first_is, pause, later) for first_is in ("paste", "cut") for pause, later in ((10, 120),)
):
    f, g, log, x = f"f{number}", f"g{number}", f"log{number}", f"x{number}"
    seen, cut, _ = files(**{f: "0 1 2", g: f"5 {x} 6", log: "start"})
    changes = [seen.write(lines(f"0 {x} 1 2")), cut.write(lines("5 6"))]
    first, second = changes if first_is == "paste" else changes[::-1]
    A.repo.latest()
    A.land(first)
    time.sleep(0 if CONTROL else pause)
    A.land(second)
    began = time.time()
    for _ in range(later):
        A.land(A.repo.read(log).append("more\n"))
    burst = time.time() - began
    held = B.put(seen, "0 b 1 2") if first_is == "paste" else B.put(cut, f"5 {x} b 6")
    result = C.run("decide", only_conflict().id, "--keep", held, "--at", admin().latest())
    is_refused = "may have been moved" in result.get("error", "")
    print(first_is, pause, later, f"{burst:.2f}", is_refused, repr(text(f)), repr(text(g)), "" if is_refused else result)
    if is_refused:
        C.decide("--drop")
    else:
        wrong.append((first_is, pause, later))
verdict(not wrong, wrong)
