# Ada moves src to lib, and drafts the undo over HTTP. Before she posts it, lib/late is created.
# Wrong: the undo is held. Right: it lands, as it does if the file comes before the draft (CONTROL=1).
from desk import *

repo, http = up(), Http()
create(repo, {"src/a": "a\n", "src/b": "b\n"})
moved = repo.land(ogv.move_directory("src", "lib"), message="Rename")
if CONTROL:
    create(repo, {"lib/late": "late\n"})
status, draft = http("drafts", {"message": "Undo", "undo": {"op": str(moved.op)}})
assert status == 200, draft
if not CONTROL:
    create(repo, {"lib/late": "late\n"})
status, answer = http("operations", {"operations": http.sign(draft), "outcome": True})
assert status == 200, answer
verdict("src/a" in tree(repo), list(tree(repo)), answer["outcome"])
