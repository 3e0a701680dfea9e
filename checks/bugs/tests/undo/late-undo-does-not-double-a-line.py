"""D removes `moved`, and a merge by hand puts it back 200 lines higher. The merge is undone. An undo of D is planned, the merge is
done again by undoing its undo, and then the planned undo is saved.
Wrong: `moved` is in the file twice. Right: it is there once."""

from story import *

A, B, C, D, E = start()
middle = " ".join(map(str, range(200)))
[f] = files(f=f"old {middle} moved end")
A.put(f, f"a {middle} moved end")
B.put(f, f"b {middle} moved b2 end")
remover = D.put("f", f"a {middle} end")
undone = E.undo(C.merge(f"moved {middle} end"))["op"]
late = D.draft(undo={"op": remover})
E.undo(undone)
D.post(late)
count = text("f").split().count("moved")
print("right:" if count == 1 else "FAULT:", f"`moved` is there {count} times")
raise SystemExit(count != 1)
