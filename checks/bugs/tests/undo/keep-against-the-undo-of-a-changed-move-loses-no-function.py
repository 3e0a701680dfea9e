"""In one edit, A moves a function and changes a line of it. B reads the file, and the edit is undone. B adds a line where it had been,
and is held and kept. Right: the file has the function once, or the keep is refused.
CONTROL=1: A changes no line."""

from story import *

A, B, C = start("ABC")
pay, rest = "pay(){ check() debit() credit() audit() }", "2 3 4 5 6 7 8 9"
moved = pay if CONTROL else pay.replace("audit()", "audit(a)")
files(f=f"1 {pay} {rest} 0")
move = A.put("f", f"1 {rest} {moved} 0")
f = read("f")
C.undo(move)
C.decides("--keep", B.put(f, f"1 b {rest} {moved} 0"))
verdict(text("f").split().count("debit()") == 1)
