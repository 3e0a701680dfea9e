# Known issue: After `accept-loss`, an export deletes the lost work from Git's branch if the last exported operation has survived. [lost work]

"""Ada lands `x`, Bob lands another file, and both are exported to Git. Ada's pack is then damaged, and its loss is accepted.
Wrong: the next export exits with 0, and deletes `x` from Git's branch, which had the only copy.
Right: it is refused, as the branch has work that the cluster lacks. `CONTROL=1` leaves Bob's file out."""

from rescue import *

serve("ada", "bob")
who("ada").land(ogv.create("start", "start\n"), message="Start")
log = log_of(land_unrelated)
CONTROL or who("bob").land(ogv.create("bobs", "bob\n"), message="Add")
cli("git", "export", "m.git")
files = lambda: git("m.git", "ls-tree", "--name-only", "ogv").split()
"x" in files() or unset("it was not exported")
lose(log)
answer = run("git", "export", "m.git")
verdict("x" in files(), answer, files())
