"""A file has `lock` twice. A branch and main both move the first, main then removes the second, and all is kept.
Wrong: the branch has `lock` at both new places. Right: the decision is refused. CONTROL=1: the second is another line."""

from story import *

A, B = start("AB")
twin = "other" if CONTROL else "lock"
[f] = files(f=f"0 1 2 lock 3 4 5 6 7 8 {twin} 9")
B.repo.latest()
B.repo.start_branch("work", message="Work")
work = B.repo.on("work")
work.land(work.read("f").write(lines(f"lock 0 1 2 3 4 5 6 7 8 {twin} 9")), message="Move")
A.put("f", f"0 1 2 3 4 5 lock 6 7 8 {twin} 9")
A.put("f", "0 1 2 3 4 5 lock 6 7 8 9")
work.latest()
[conflict] = work.conflicts()
try:
    work.decide(conflict, keep_all=True)
except ogv.Error as error:
    verdict("would double" in str(error), error)
verdict(False, work.read("f").text)
