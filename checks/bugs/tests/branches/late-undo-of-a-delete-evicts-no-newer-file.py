"""On a branch, Ada deletes `f`, and drafts the undo of that. Bob lands a new `f`. Over two seconds later she posts her undo.
Wrong: the old file takes the path, and his is held. Right: his stays, and the undo is refused or held.
CONTROL=1 drafts the undo after his land.
"""

from desk import *

ada, http = up(), Http()
create(ada, {"f": "old\n"})
ada.start_branch("b")
bob, hers = agent(ada, "bob"), ada.on("b")
gone = hers.land(hers.read("f").delete(), message="Remove").op
draft = lambda: http("drafts", {"message": "Back", "undo": {"op": gone}}, branch="b", after=ada.latest())
status, undo = draft()
need(status == 200 and bob.latest(), undo)
create(bob.on("b"), {"f": "bob\n"})
time.sleep(3.1)
if CONTROL:
    status, undo = draft()
status == 200 and http("operations", {"operations": http.sign(undo)})
verdict(tree(hers) == {"f": "bob\n"}, tree(hers))
