# Needs version 0.1.
"""In a repository of version 0.1, `.ogvrules` names a list. An append is signed, another lands, and the first is sent.
Without the fix: one of the two stays held. Right: "a node keeps any that are held all the same. No bot is needed", or else the manual says that level 0 cannot."""

from story import *

A, B, C, D, E = start(level_0=True)
_, f = files(**{".ogvrules": "f=all", "f": "1"})
time.sleep(2.2)
late = B.repo.sign(f.append("b\n"), message="Edit")
A.put(f, "1 a")
B.repo.send(late)
for _ in range(50):
    time.sleep(0.1 if conflicts() else 0)
verdict({"a", "b"} <= set(text("f").split()))
