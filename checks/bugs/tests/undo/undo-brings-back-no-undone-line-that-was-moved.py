"""C writes three lines over a contested one, and A moves the last to the top. C merges the conflict by hand, which replaces all three.
Then all of C's work is undone.
Wrong: C's moved line is back. Right: none of C's lines is. CONTROL=1: A moves nothing."""

# Known issue: A moved line counts as its mover's. So if one undo takes back both its writing and its later removal, the line returns, and the result only quotes it. Remove it by hand. [wrong answer]

from story import *

A, B, C, D = start("ABCD")
[f] = files(f="1 2 3")
C.put(f, "c")
A.put(f, "2 1 3")
C.put("f", "x y z")
CONTROL or A.put("f", "z x y")
C.merge("merged")
said = D.undo("--author", "C")["said"]
verdict("z" not in text("f"), said)
