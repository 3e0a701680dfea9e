"""A deletes a function. B puts the very same text back by an ordinary edit. A is undone.
Wrong: the function is there twice, and nothing is said. Right: once. The manual says "unless they are back already"."""

from story import *

A, B, C, D, E = start()
whole = b"import os\ndef check():\n    return 1\nmain()\n"
files(f=whole)
a = A.put("f", b"import os\nmain()\n")
B.put("f", whole)
said = E.undo(a)["said"]
verdict(read("f").data == whole, f"said {said[:200]!r}")
