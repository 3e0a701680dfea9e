"""A moves a block. B's edit of one of its lines is held. C merges by hand, and gives that line other words at its new place.
Wrong: B's `wait` says that the edit was dropped. Right: it names the merge by hand, and does not say that the edit has landed.
So it does if C rewords another line. CONTROL=1: A changes the line below instead."""

from story import *

A, B, C = start("ABC")
got = {}
for reworded in ("five", "four"):
    [f] = files(**{reworded: "1 2 3 four five six 7 8 9 10 11 12"})
    A.put(f, "1 2 3 four five SIX 7 8 9 10 11 12" if CONTROL else "1 2 3 7 8 9 10 11 12 four five six")
    landed = B.repo.land(f.replace("five", "b"), message="Edit")
    merge = C.merge(text(reworded).replace(reworded, "merged"))
    B.repo.latest()
    outcome = B.repo.wait(landed, timeout=60)
    got[reworded] = outcome.held, outcome.files[0].merged_in == merge, "dropped" not in outcome.files[0].reason
verdict(all(map(all, got.values())), got)
