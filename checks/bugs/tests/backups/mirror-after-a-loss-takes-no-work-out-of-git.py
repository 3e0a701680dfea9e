"""Ada lands `x`, Bob lands another file, and a mirror gives each a commit. Ada's pack is then damaged, and its loss is accepted.
Wrong: the mirror is started again, and deletes `x` from Git's branch, which had the only copy.
Right: it is refused until that branch is imported, which brings her file back. `CONTROL=1` leaves Bob's file out."""

from rescue import *


def mirror():
    process = spawn(OGV, "git", "export", ROOT / "m.git", "--follow", stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    said = process.stdout.readline()
    process.kill(), process.wait()
    return said


export_around_a_loss(mirror)
