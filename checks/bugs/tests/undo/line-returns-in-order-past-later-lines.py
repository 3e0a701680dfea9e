"""A removes `2`. B replaces its neighbours by two lines, and a merge by hand puts the neighbours back below one of those. A is undone.
Wrong: `2` is above `1`. Right: `1 2 3` are in their order."""

from story import *

A, B, C, D, E = start()
files(f="0 1 2 3 4")
remover = A.put("f", "0 1 3 4")
A.put("f", "0 1 a 3 4")
old = read("f")
B.put("f", "0 b1 b2 4")
D.put(old, "0 d 1 a 3 4")
C.merge("0 b1 1 a 3 4")
E.undo(remover)
verdict([word for word in text("f").split() if word in "123"] == list("123"), text("f"))
