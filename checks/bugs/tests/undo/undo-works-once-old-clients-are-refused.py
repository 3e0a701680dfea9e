# Input: `ogv cluster upgrade DIR --old-clients false`, then `ogv undo` of a one-line edit.
# Wrong: every undo is refused: "this repository no longer takes operations of format 1". 0.2.0 lands it.
# Right: it lands. CONTROL=1 leaves the setting alone.
from story import *

A, B = start("AB")
files(f="1 2")
op = A.put("f", "1 2 3")
if not CONTROL:
    scene("error" not in cli("cluster", "upgrade", f"{ROOT}/c", "--old-clients", "false"))
said = B.undo(op)["said"]
verdict(text("f") == "1 2", said)
