"""A makes `f` a link, while B, who has not seen that, adds a line to it. A is undone, and that undo is undone at once.
Wrong: `f` stays a regular file. Right: undoing an undo gives the same tree as before."""

from story import *

A, B, C, D, E = start()
[f] = files(f=b"target")
link = A.land(f.chmod("symlink"))
B.land(f.splice(0, 0, "b\n"))
look = lambda: (read("f").mode, read("f").data)
before = look()
said = E.undo(E.undo(link)["op"])["said"][:90]
verdict(look() == before, f"was {before}, is {look()}, said {said!r}")
