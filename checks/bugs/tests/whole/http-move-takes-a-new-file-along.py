# Input: a program drafts the move of src to lib over HTTP. Bob adds src/new before it is posted. If the move is held, the program keeps it.
# Happens: it is held in a conflict that shows no rival and does not name src/new. Keeping it leaves src/new behind, and no result says so.
# Right: "A directory move takes along any file that is added" while it lands (conflicts.md), as from Python, or a result names that file. CONTROL=1 adds it before the draft.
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
paths, is_named = list(tree(repo)), "src/new" in json.dumps(told)
verdict(
    paths == ["lib/new", "lib/old"] or is_named,
    paths,
    "held at first:",
    saved["outcome"]["held"],
    "src/new was named:",
    is_named,
)
