"""A cuts a function, and in a second edit pastes it lower down with one line changed. B adds a line just above its old place, and is held
and kept. Right: the file has the function once, or the keep is refused.
CONTROL=1: A pastes it unchanged."""

from story import *

A, B, C = start("ABC")
pay = "pay(){ check() debit() credit() audit() }"
[f] = files(f=f"1 {pay} 2 3 4 5 6 7")
A.put("f", "1 2 3 4 5 6 7")
A.put("f", f"1 2 3 4 5 6 {pay if CONTROL else pay.replace('audit()', 'audit(a)')} 7")
C.decides("--keep", B.put(f, f"1 b {pay} 2 3 4 5 6 7"))
verdict(text("f").split().count("debit()") == 1)
