"""A file starts with a byte-order mark. A adds a line at the top, and the mark stays first, as editors keep it.
Wrong: blame gives the old first line to A, who did not write it. Right: it is still its writer's. CONTROL=1: there is no mark."""

from story import *

[A] = start("A")
mark = "" if CONTROL else "\ufeff"
files(f=f"{mark}first second")
op = A.put("f", f"{mark}added first second")
blamed = blame("f")
admin().undo(op)
verdict([blamed, blame("f")] == [f"{mark}added@A first second", f"{mark}first second"])
