"""A file has `lock` twice. A branch moves the first. On main, A edits beside it, C moves it likewise, and D removes the second.
The branch's side is kept. Wrong: it has the second `lock` again. Right: it has one, or the keep is refused. CONTROL=1: the second is another line."""

from story import *

A, B, C, D = start("ABCD")
twin = "other" if CONTROL else "lock"
[f] = files(f=f"1 2 lock 3 4 5 6 7 x y z {twin} w")
B.repo.latest()
B.repo.start_branch("work", message="Work")
work = B.repo.on("work")
moved = work.land(work.read("f").write(lines(f"1 2 3 4 lock 5 6 7 x y z {twin} w")), message="Move")
A.put("f", f"1 a b lock 3 4 5 6 7 x y z {twin} w")
C.put("f", f"1 a b 3 4 lock 5 6 7 x y z {twin} w")
D.put("f", "1 a b 3 4 lock 5 6 7 x y z w")
work.latest()
[conflict] = work.conflicts()
try:
    work.decide(conflict, keep=moved.op)
except ogv.Error as error:
    verdict("may have been moved" in str(error), error)
words = work.read("f").text.split()
verdict(words[-2:] == ["z", "w"], words)
