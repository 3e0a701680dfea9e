"""B's client reads `work/a`. A then moves `work` to `done0`, makes `work` anew, and so on, nine times. B adds `work/b`.
Wrong: it lands in `done1`, a directory that B has never seen, away from the file that it belongs with.
Right: it is in `done0`, or waits in a conflict. CONTROL=1: there are eight moves."""

# Known issue: If a directory was moved and recreated nine times since you read it, your new file lands in the wrong moved directory. [wrong answer]

from story import *

A, B = start("AB")
files(**{"work/a": "first"})
B.repo.latest(), B.repo.read("work/a")
for n in range(8 if CONTROL else 9):
    A.land(ogv.move_directory("work", f"done{n}"))
    A.land(ogv.create("work/a", "later\n", anew=True))
B.repo.land(ogv.create("work/b", "b\n"), message="Add")
got = [path for path in tree() if path.endswith("/b")]
lab.verdict(got == ["done0/b"] or (not got and conflicts()), got)
