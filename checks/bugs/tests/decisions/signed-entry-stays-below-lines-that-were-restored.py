"""B signs an entry under `Fixed`. Before it arrives, A removes both sections of the changelog, and is undone.
Wrong: the entry stands above `Added`. Right: it is under `Fixed`. CONTROL=1: it arrives before the undo."""

# Known issue: A list entry can land above or below its section if those lines were removed or rewritten, and then restored, before it arrived. That takes a working copy that has not synced, a partition, or an entry that was signed to be sent later. [wrong answer]

from story import *

A, B, C = start("ABC")
_, f = files(**{".ogvrules": "f=all", "f": "top Added x Fixed y end"})
B.repo.latest()
entry = B.repo.sign(f.replace("y\n", "entry\ny\n"), message="Add")
removal = A.put(f, "top end")
CONTROL and B.repo.send(entry)
C.undo(removal)
CONTROL or B.repo.send(entry)
verdict("Fixed entry y" in text("f"))
