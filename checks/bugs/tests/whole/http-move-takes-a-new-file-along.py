# Input: a program drafts the move of src to lib over HTTP. Bob adds src/new before it is posted. If the move is held, the program keeps it.
# Right: the file is in lib, and a result has said so. CONTROL=1 adds it before the draft.
from desk import *

repo = up()
bob, web = agent(repo, "bob"), Http()
token = create(repo, {"src/old": "old\n"}).token
bob.latest()
add = lambda: bob.land(ogv.create("src/new", "new\n"), message="Add").token
status, draft = web(
    "drafts",
    {"message": "Rename", "move_directories": [{"path": "src", "to": "lib"}]},
    after=add() if CONTROL else token,
)
if not CONTROL:
    add()
saved = web("operations", {"operations": web.sign(draft), "outcome": True})[1]
told = [saved["outcome"]]
for conflict in saved["outcome"]["conflicts"]:
    shown = web("conflict", id=conflict, after=saved["token"])[1]
    decision, status, kept = web.land(
        change=[{"at": shown["token"], "decide": {"conflict": conflict, "keep": draft["op"]}}]
    )
    assert status == 200
    told += [shown, decision["foreseen"], kept["outcome"]]
paths, is_named = list(tree(repo)), all("src/new" in json.dumps(it) for it in (told[0], told[1:]))
verdict(
    paths == ["lib/new", "lib/old"] and (is_named or CONTROL),
    paths,
    "held at first:",
    saved["outcome"]["held"],
    "src/new was named:",
    is_named,
)
