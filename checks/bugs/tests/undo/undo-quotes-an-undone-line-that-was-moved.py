"""C writes three lines over a contested one, and A moves the last to the top. C merges the conflict by hand, which replaces all three.
Then all of C's work is undone.
Wrong: C's moved line is back, and the result does not say so.
Right: none of C's lines is. Or, as a moved line is its mover's, the result quotes just that one. CONTROL=1: A moves nothing."""

from story import *

A, B, C, D = start("ABCD")
[f] = files(f="1 2 3")
C.put(f, "c")
A.put(f, "2 1 3")
C.put("f", "x y z")
CONTROL or A.put("f", "z x y")
C.merge("merged")
said = D.undo("--author", "C")["said"]
back = [it for it in text("f").split() if it in "xyz"]
verdict(back in ([], ["z"]) and back == said.split('"')[1::2], said)
