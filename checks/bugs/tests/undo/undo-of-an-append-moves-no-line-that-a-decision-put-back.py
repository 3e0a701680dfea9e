"""A removes the last line of a file with no final newline, and B appends, which ends `x`. A is undone. C removes `x`,
and a merge by hand puts it back lower down. B is undone.
Wrong: `x` moves up again, though B only gave it a newline. Right: it stays. CONTROL=1: the file has a final newline."""

from story import *

A, B, C, D = start("ABCD")
end = "\n" * CONTROL
D.land(ogv.create("f", f"1\nx\ny\nz{end}"))
removal = A.land(read("f").write(f"1\nx{end}"))
append = B.put("f", "1 x b")
D.undo(removal)
f = read("f")
C.put(f, text("f").replace("x", ""))
D.put(f, f.text.replace("y", "d"))
D.merge(text("f").replace("y z", "y x z"))
wanted = text("f").replace("b", "").split()
D.undo(append)
verdict(text("f").split() == wanted, wanted)
