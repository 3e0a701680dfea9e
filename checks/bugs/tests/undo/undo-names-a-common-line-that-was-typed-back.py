"""A removes three lines. B types the middle one back, whose text the file also has further down. A is undone.
Wrong: B's line stands beside its equal, and the result does not say so. Right: it quotes that. CONTROL=1: B types another line."""

from story import *

A, B, C = start("ABC")
files(f="1 a b c 2 3 b")
removal = A.put("f", "1 2 3 b")
B.put("f", f"1 {'z' if CONTROL else 'b'} 2 3 b")
said = C.undo(removal)["said"]
verdict("a b c" in text("f") and (text("f").count("b") == 3) == ('"b"' in said), said)
