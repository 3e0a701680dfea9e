# An MCP agent reads. Ada moves app/docs and app/src/lib. The agent lands a new app/docs/new, which follows, with an edit of app/top. It has listed nothing.
# It then lands an edit of app/src/lib/a with a new app/src/lib/new, which must follow to app/src/pkg. CONTROL=1 leaves its first land out.
# WAY=list: in place of that land it lists the root, which shows only `app/`.
from desk import Mcp
from single import *

serve()
repo = ogv.connect()
mcp = Mcp()
repo.land(*(ogv.create(f"app/{n}", numbers(9)) for n in ("src/lib/a", "docs/x", "top")), message="Start")
mcp("read", path="app/src/lib/a")
mcp("read", path="app/top")
repo.land(ogv.move_directory("app/src/lib", "app/src/pkg"), message="Rename")
repo.land(ogv.move_directory("app/docs", "app/manual"), message="Rename")
if CONTROL:
    pass
elif os.environ.get("WAY") == "list":
    print(mcp("list"))
else:
    print(
        mcp(
            "land",
            message="Doc",
            changes=[
                {"path": "app/docs/new", "content": "x\n"},
                {"path": "app/top", "old": "<3>", "new": "doc"},
            ],
        )
    )
print(
    mcp(
        "land",
        message="Add",
        changes=[
            {"path": "app/src/lib/a", "old": "<3>", "new": "import new"},
            {"path": "app/src/lib/new", "content": "x\n"},
        ],
    )
)
repo.latest()
got = [it.path for it in repo.ls("app/src")]
verdict("app/src/pkg/new" in got, got)
