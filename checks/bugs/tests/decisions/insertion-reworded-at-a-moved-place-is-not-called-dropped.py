"""A moves a block. B's new line in it is held. C merges by hand, and puts it between the same lines at their new place, in other words.
Wrong: B's `wait` says that the edit was dropped. Right: it names the merge by hand, and does not say that the edit has landed.
So it does if C adds a line somewhere else, as nobody can tell the two apart."""

from story import *

A, B, C = start("ABC")
got = {}
for above in ("four", "five"):
    [f] = files(**{above: "1 2 3 four five six 7 8 9 10 11 12"})
    A.put(f, "1 2 3 7 8 9 10 11 12 four five six")
    landed = B.repo.land(f.replace("four\n", "four\nb\n"), message="Add")
    merge = C.merge(text(above).replace(above, f"{above} merged"))
    B.repo.latest()
    outcome = B.repo.wait(landed, timeout=60)
    got[above] = outcome.held, outcome.files[0].merged_in == merge, "dropped" not in outcome.files[0].reason
verdict(all(map(all, got.values())), got)
