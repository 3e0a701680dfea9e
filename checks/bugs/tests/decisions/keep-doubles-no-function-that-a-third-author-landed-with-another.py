"""A rewrites a line as two. C adds two functions between them, in one edit. B, who is held and kept, has written the first of them too.
Right: the file has that function once, or the keep is refused.
CONTROL=1: C adds only that function."""

from story import *

A, B, C = start("ABC")
pay, other = "pay(){ debit() credit() }", "" if CONTROL else "other(){ step() }"
[f] = files(f="1 x 2")
A.put(f, "1 a1 a2 2")
C.put("f", f"1 a1 {pay} {other} a2 2")
C.decides("--keep", B.put(f, f"1 b {pay} 2"))
verdict(text("f").split().count("debit()") == 1)
