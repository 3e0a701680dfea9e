# Ada moves src to lib, and drafts the undo over HTTP. Before she posts it, Bob creates lib/late.
# Right: the undo is held, and once it is kept all three are in src. If the file comes before the draft (CONTROL=1), the undo lands and leaves it.
from desk import *

repo, http = up(), Http()
create(repo, {"src/a": "a\n", "src/b": "b\n"})
moved = repo.land(ogv.move_directory("src", "lib"), message="Rename")
if CONTROL:
    create(repo, {"lib/late": "late\n"})
status, draft = http("drafts", {"message": "Undo", "undo": {"op": str(moved.op)}})
assert status == 200, draft
if not CONTROL:
    create(agent(repo, "bob"), {"lib/late": "late\n"})
status, answer = http("operations", {"operations": http.sign(draft), "outcome": True})
assert status == 200, answer
repo.latest()
for conflict in repo.conflicts():
    repo.decide(conflict, keep=draft["op"])
right = ["lib/late", "src/a", "src/b"] if CONTROL else ["src/a", "src/b", "src/late"]
verdict(list(tree(repo)) == right and not list(repo.conflicts()), list(tree(repo)), answer["outcome"])
