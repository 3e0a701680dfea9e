"""C merges A's and B's lines by hand, and removes the next line, `secret`, which neither had touched. B's edit is undone.
Wrong: `secret` comes back, and nothing is said. Right: only B's line goes, as an undo "spares everyone else's later work".
CONTROL=1: another line stands between theirs and `secret`."""

# Known issue: Undoing one side of a manually merged conflict silently restores an adjacent line that the person merging had removed. [wrong answer]

from story import *

A, B, C = start("ABC")
between = "2 3" if CONTROL else ""
[f] = files(f=f"1 old {between} secret 4")
A.put(f, f"1 a {between} secret 4")
b = B.put(f, f"1 b {between} secret 4")
C.merge(f"1 a b {between} 4")
said = B.undo(b)["said"]
verdict(text("f").split() == f"1 a {between} 4".split(), f"said {said!r}")
