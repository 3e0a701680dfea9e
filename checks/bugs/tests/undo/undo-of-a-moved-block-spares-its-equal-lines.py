"""A moves a block that has `x` twice. B moves its last `x` back. A's move is undone.
Wrong: that `x` passes for the other too, which is lost. Right: the file is as it was."""

from story import *

A, B, C = start("ABC")
[f] = files(f="1 x y x 4 5 6 7 8 9")
move = A.put(f, "1 4 5 6 7 8 x y x 9")
B.put("f", "1 x 4 5 6 7 8 x y 9")
said = C.undo(move)["said"]
verdict(text("f") == "1 x y x 4 5 6 7 8 9", said)
