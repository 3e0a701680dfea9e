"""A file has `unlock()` twice. B cuts the first, and pastes it in a second edit, which is held. The cut is undone, and the paste is kept.
Right: the file has two, or the keep is refused. CONTROL=1: the second is another line."""

from story import *

A, B, C = start("ABC")
last = "other()" if CONTROL else "unlock()"
[f] = files(f=f"0 unlock() 1 2 3 4 5 {last}")
before = text("f").count("unlock()")
cut = B.put(f, f"0 1 2 3 4 5 {last}")
f = read("f")
A.put(f, f"0 1 2 3 a 4 5 {last}")
paste = B.put(f, f"0 1 2 3 unlock() 4 5 {last}")
C.undo(cut)
C.decides("--keep", paste)
verdict(text("f").count("unlock()") == before)
