"""In one edit, A moves a function that has no braces, and changes a line of it. B adds a line above its old place, and is held and kept.
Right: no line of it is left alone at the far end, or the keep is refused.
CONTROL=1: A changes no line."""

from story import *

A, B, C = start("ABC")
pay, rest = "def_pay: check() debit() credit() audit()", "2 3 4 5 6 7 8"
[f] = files(f=f"1 {pay} {rest} 0")
A.put(f, f"1 {rest} {pay if CONTROL else pay.replace('debit()', 'debit(a)')} 0")
C.decides("--keep", B.put(f, f"1 b {pay} {rest} 0"))
verdict(text("f").count("debit(") == 1)
