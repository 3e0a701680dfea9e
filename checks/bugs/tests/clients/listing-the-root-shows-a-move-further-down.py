# An MCP agent has read something. lib is retired to old, and next becomes lib. The agent lists the root, reads lib/sub/c, and lands an edit
# of that with a new lib/sub/new. Both must be in lib/sub. CONTROL=1: the agent starts after the moves.
from desk import Mcp
from single import *

serve()
repo = ogv.connect()
mcp = Mcp()
repo.land(
    ogv.create("README", "r\n"),
    ogv.create("lib/sub/a", "a\n"),
    ogv.create("next/sub/c", numbers(5)),
    message="Start",
)
CONTROL or mcp("read", path="README")
repo.land(ogv.move_directory("lib", "old"), message="Retire")
repo.land(ogv.move_directory("next", "lib"), message="Promote")
print(mcp("list"))
mcp("read", path="lib/sub/c")
print(
    mcp(
        "land",
        message="Add",
        changes=[
            {"path": "lib/sub/c", "old": "<3>", "new": "import new"},
            {"path": "lib/sub/new", "content": "x\n"},
        ],
    )
)
repo.latest()
got = [it.path for it in repo.checkout()]
verdict("lib/sub/new" in got, got)
