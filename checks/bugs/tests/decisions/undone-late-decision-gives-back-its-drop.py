"""C's merge by hand leaves out B's held line `b`. It comes late and is held. D keeps it, which by then changes no line. C's merge is undone.
Wrong: `b` stays dropped, and the answer does not say so. Right: `b` is held again, or the answer names the file and what stays."""

from story import *

A, B, C, D, E = start()
[f] = files(f="1 old 2")
A.put(f, "1 a 2")
B.put(f, "1 b 2")
merge = C.draft_decision(text=lines("1 2"))
A.put("f", "1 2")
lost = C.post(merge)
D.decide(
    "--keep", lost, conflict=next(it for it in conflicts() if any(each.op == lost for each in it.contenders))
)
scene(not conflicts() and text("f") == "1 2")
said = E.undo(lost)["said"]
verdict("b" in held() or "f:" in said, f"said {said!r}")
