# Over HTTP, with each_file, Ada drafts src/new and NEWS. src is moved to lib before she posts them.
# Right: NEWS lands. src/new is held for that move, and keeping it puts it in lib.
from desk import *

repo, http = up(), Http()
token = create(repo, {"src/a": "a\n"}).token
files = [{"path": path, "text": "new\n"} for path in ("src/new", "NEWS")]
status, draft = http("drafts", {"message": "Add", "create": files, "each_file": True}, after=token)
assert status == 200, draft
repo.land(ogv.move_directory("src", "lib"), message="Rename")
status, answer = http("operations", {"operations": http.sign(draft), "outcome": True})
assert status == 200, answer
repo.latest()
for conflict in repo.conflicts():
    repo.decide(conflict, keep=draft["op"])
is_told = "its directory has been moved" in json.dumps(answer["outcome"])
verdict(list(tree(repo)) == ["NEWS", "lib/a", "lib/new"] and is_told, list(tree(repo)), answer["outcome"])
