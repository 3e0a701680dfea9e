"""On a branch, Ada creates a file, undoes that, and undoes the undo over HTTP.
Wrong: the draft fails with "there is no file", and an id. Right: "undoing an undo brings the edits back" (branches.md).
CONTROL=1 uses the command.
"""

from desk import *

ada, http = up(), Http()
ada.start_branch("b")
undo = cli("undo", create(ada.on("b"), {"new": "x\n"}).op, "--branch", "b")
if CONTROL:
    answer = cli("undo", undo["op"], "--branch", "b")
else:
    status, answer = http("drafts", {"message": "Redo", "undo": {"op": undo["op"]}}, branch="b", after=undo["token"])
    status == 200 and http("operations", {"operations": http.sign(answer)})
verdict("new" in tree(ada.on("b")), answer)
