"""Ada lands `x`, Bob lands another file, and both are exported to Git. Ada's pack is then damaged, and its loss is accepted.
Wrong: the next export exits with 0, and deletes `x` from Git's branch, which had the only copy.
Right: it is refused until that branch is imported, which brings her file back. `CONTROL=1` leaves Bob's file out."""

from rescue import *

export_around_a_loss(lambda: run("git", "export", "m.git"))
