# Input: an agent's three held edits of one line, each built on the last (v0, v1, v2). They are dropped, the drop is undone, and all is kept.
# Wrong: the undo holds the three again as rivals of each other. Keeping all puts in v0 and v1 too, which their author had replaced.
# Right: the undo opens the conflict again as it was, so the file gets the rival's line and v2. It does without the drop and its undo.
from stress import *

up()
repo = ogv.connect()
repo.land(ogv.create("state", "one\ntwo\nthree\n"), message="Add")
worker = agent(repo, "worker")
mine = worker.read("state")
repo.land(repo.read("state").replace("two", "rival"), message="Rival")
time.sleep(1)
for n in range(3):
    change = worker.sign(mine.splice(1, 2, f"v{n}\n"), message=f"Step {n}")
    mine = change.applied_to(mine)
    assert worker.send(change).held
if not CONTROL:
    worker.undo(worker.decide(worker.conflicts()[0], drop=True).op)
count = len(worker.conflicts())
while conflicts := worker.conflicts():
    worker.decide(conflicts[0], keep_all=True)
text = worker.read("state").text
verdict(text == "one\nrival\nv2\nthree\n", f"{count} conflicts gave {text!r}")
