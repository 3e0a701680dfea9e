# Input: Bo's change, which adds two files, is held. It is undone and redone, and then kept. Di undoes the keep. All of Bo's work is
# undone, and then all of Di's.
# Right: Bo's files stay out. Nothing of Di's is left to undo, until she has done something else.
from single import *

serve()
repo = ogv.connect()
bo, di = (repo.with_key(key(name)) for name in ("bo", "di"))
repo.land(ogv.create("f", "0\n1\n2\n3\n4\n"), message="Base")
bo.latest()
old = bo.read("f")
repo.land(repo.read("f").write("0\n1\n2\n4\n"), message="Rival")
change = bo.land(old.write("0\n3\n4\n"), ogv.create("new", "new\n"), ogv.create("empty", ""), message="Held")
change.held or unset("the change was not held")
repo.latest()
repo.undo(repo.undo(change.op).op)
kept = repo.decide(repo.conflicts()[0], keep_all=True)
di.latest()
di.undo(kept.op)
repo.latest()
repo.undo(author="bo")
repo.latest()
try:
    verdict(False, repo.undo(author="di"))
except ogv.Error as error:
    if "nothing is left to undo" not in str(error):
        raise
di.land(ogv.create("other", "other\n"), message="Other")
repo.latest()
repo.undo(author="di")
paths = [file.path for file in repo.checkout()]
verdict(paths == ["f"], paths)
