# Input: Bo's change, which adds a file, is held. It is undone and redone, and then kept. Di undoes the keep. All of Bo's work is
# undone, and then all of Di's.
# Right: Bo's file stays out.
# Known issue: Redoing the keep of a held change can bring back its new file, though the change has been undone since. It takes a change that was held again by an undo. Delete the file. [wrong answer]
from single import *

serve()
repo = ogv.connect()
bo, di = (repo.with_key(key(name)) for name in ("bo", "di"))
repo.land(ogv.create("f", "0\n1\n2\n3\n4\n"), message="Base")
bo.latest()
old = bo.read("f")
repo.land(repo.read("f").write("0\n1\n2\n4\n"), message="Rival")
change = bo.land(old.write("0\n3\n4\n"), ogv.create("new", "new\n"), message="Held")
change.held or unset("the change was not held")
repo.latest()
repo.undo(repo.undo(change.op).op)
kept = repo.decide(repo.conflicts()[0], keep_all=True)
di.latest()
di.undo(kept.op)
for author in ("bo", "di"):
    repo.latest()
    repo.undo(author=author)
paths = [file.path for file in repo.checkout()]
verdict(paths == ["f"], paths)
