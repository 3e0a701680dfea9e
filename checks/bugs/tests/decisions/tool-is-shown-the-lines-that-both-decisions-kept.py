# Input: B's held edit is kept. D's merge by hand, `b c`, comes too late. A tool settles that in favour of the held side. CONTROL=1 uses `--keep`.
# Wrong: `$THEIRS` is `1 c 3`, which nobody wrote, and B's line is removed. Right: `1 b c 3`, as the conflict shows D's side.
from story import *

A, B, C, D = start("ABCD")
[f] = files(f="1 2 3")
A.put(f, "1 a 3")
op = B.put(f, "1 b 3")
late = D.draft_decision(text=lines("1 b c 3"))
C.decide("--keep", op)
D.post(late)
scene(text("f") == "1 b 3" and held() == ["b", "c"])
tool = 'git merge-file -p --theirs "$OURS" "$BASE" "$THEIRS" >"$MERGED"'
C.decide(*(["--keep", late["op"]] if CONTROL else ["--tool", tool]))
verdict(text("f") == "1 b c 3")
