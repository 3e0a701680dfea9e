"""A branch deletes the last of three functions. On main, A deletes the second, and C appends one. The branch's side is kept and submitted.
Right: main has only whole functions. CONTROL=1: the second function has no `Ok(())`."""

from functions import code, is_whole
from story import *

A, B, C, D = start("ABCD")
two = "_two" if CONTROL else "two"
admin().land(ogv.create("f", code(f"one {two} _three")), message="Start")
admin().start_branch("work")
B.repo.latest()
work = B.repo.on("work")
work.land(work.read("f").write(code(f"one {two}")), message="Edit")
A.land(read("f").write(code("one _three")))
C.land(read("f").write(code("one _three c")))
B.repo.latest()
[conflict] = work.conflicts()
left = work.decide(conflict, keep="B", message="Keep").left
B.repo.submit("work")
verdict(is_whole(read("f").text), left)
