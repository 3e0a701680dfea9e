"""A removes the body of a function, and moves its last two lines down. C moves the second of those, an `unlock`, further on.
B's stale edit of the body is kept. The body has an earlier `unlock` too, which nobody has moved.
Wrong: the kept side comes without that earlier one. Right: it has it, or the keep is refused. CONTROL=1: C moves nothing."""

from story import *

A, B, C = start("ABC")
[f] = files(f="top unlock old write unlock end 1 2 3 4 5 6 7 8")
A.put(f, "top end 1 2 3 4 write unlock 5 6 7 8")
CONTROL or C.put("f", "top end 1 2 3 4 write 5 6 7 unlock 8")
is_kept = C.decides("--keep", B.land(f.replace("old", "b")))
verdict(not is_kept or (text("f").startswith("top unlock b write") and text("f").count("unlock") == 2))
