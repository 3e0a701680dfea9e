"""A cuts two functions, and in a second edit pastes one of them lower down, below a new one. B, who still has both, adds a line at that
place, and is held and kept. Right: the file has the pasted function once, or the keep is refused.
CONTROL=1: A writes no new function."""

from story import *

A, B, C = start("ABC")
pay, old, new = "pay(){ debit() }", "old(){ legacy() }", "" if CONTROL else "new(){ fresh() }"
[f] = files(f=f"1 {pay} {old} 2 3 4 5 6 7")
A.put("f", "1 2 3 4 5 6 7")
A.put("f", f"1 2 3 4 5 6 {new} {pay} 7")
C.decides("--keep", B.put(f, f"1 {pay} {old} 2 3 4 5 6 b 7"))
verdict(text("f").split().count("debit()") == 1)
