# Input: an agent reads lib/a. Ada moves lib to pkg. The agent looks at something unrelated, and lands an edit of lib/a with a new lib/new.
#   Over MCP it lists or moves another directory. Over HTTP the change's first entry is a file that it read later.
# Wrong: the edit goes to pkg/a, and the new file stays alone in lib/. Right: it follows, unless the agent has been shown the move and gives `anew`.
from desk import Mcp
from single import *

serve(); repo = ogv.connect(); web, mcp, wrong = Http(os.environ["OGV_URL"]), Mcp(), {}
for way in ["list", "move", "shown", "http"]:
    repo.land(*(ogv.create(f"{way}/{n}", numbers(9)) for n in ("lib/a", "lib/b", "docs/x")), message="Start")
    at, a, new = repo.token, f"{way}/lib/a", f"{way}/lib/new"
    mcp("list", path=f"{way}/lib"); mcp("read", path=a)
    repo.land(ogv.move_directory(f"{way}/lib", f"{way}/pkg"), message="Rename")
    if way == "http":
        edits = [{"path": f"{way}/docs/x", "at": repo.latest(), "text": "y\n"}, {"path": a, "at": at, "text": numbers(10)}]
        web.land({"message": "Add", "change": edits, "create": [{"path": new, "text": "x\n"}]})
    else:
        if way == "move": mcp("move", path=f"{way}/docs", to=f"{way}/manual", message="Rename")
        else: mcp("list", path=way if way == "shown" else f"{way}/docs")
        changes = [{"path": a, "old": "<3>", "new": "import new"}, {"path": new, "content": "x\n"}, {"path": f"{way}/notes/other", "content": "y\n"}]
        print(mcp("land", message="Add", changes=changes, anew=way == "shown"))
    repo.latest(); got = [it.path for it in repo.ls(way)]
    if (new if way == "shown" else f"{way}/pkg/new") not in got or (way == "move") != (f"{way}/manual/x" in got): wrong[way] = got
verdict(not wrong, wrong)
