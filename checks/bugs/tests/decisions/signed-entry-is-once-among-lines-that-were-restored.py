"""B signs an entry under `Fixed`. Before it arrives, A removes both sections of the changelog, and is undone.
An entry hangs on the very line that was below it, and restored lines are copies. So its place among those is not promised.
Wrong: it is held, lost or doubled, or it leaves the stretch that was restored, or another line moves.
Right: it is there once, within that stretch or at an end of it. CONTROL=1: it arrives before the undo, and is under `Fixed`."""

from story import *

A, B, C = start("ABC")
_, f = files(**{".ogvrules": "f=all", "f": "top Added x Fixed y end"})
B.repo.latest()
entry = B.repo.sign(f.replace("y\n", "entry\ny\n"), message="Add")
removal = A.put(f, "top end")
CONTROL and B.repo.send(entry)
C.undo(removal)
CONTROL or B.repo.send(entry)
rights = ["top Added x Fixed entry@B y end"]
rights += [] if CONTROL else ["top entry@B Added x Fixed y end", "top Added x Fixed y entry@B end"]
verdict(blame("f") in rights and not conflicts())
