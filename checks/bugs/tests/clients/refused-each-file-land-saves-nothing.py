"""`core` is protected. An agent lands a codemod with `each_file`: it deletes `app/old.py`, moves `app/util.py`, and mends their import in
`core/main.py`. It does so in Python, and another does the same over MCP.

Wrong: both lands are refused for good, because of the protected file. But the delete and the move have landed on main by then, and the
error does not say so. They are sent as a claim of their own, before any node has seen the rest.
Right: "If any edit of a land is refused, nothing is saved". Or else the answer is no error, and says what has landed.
CONTROL=1: the lands have no `each_file`.
"""

# Known issue: An `each_file` land refused for a protected file can still land its deletes and moves on main, without saying so. [wrong answer]

from desk import *

admin = up()
start = {f"{top}/{name}": f"# {name}\n" for top in ("app", "web") for name in ("old.py", "util.py")}
start["core/main.py"] = "import old, util\n"
create(admin, start)
cli("protect", "core")
ann, each_file = agent(admin, "ann"), not CONTROL
mcp, refusals = Mcp("--key", ROOT / "ann.key"), {}

old, util, main = ann.read_many(["app/old.py", "app/util.py", "core/main.py"])
edits = old.delete(), util.move("app/tools.py"), main.write("import tools\n")
try:
    ann.land(*edits, message="Tidy", each_file=each_file)
except ogv.Error as error:
    refusals["app"] = f"{error.code}: {error}"

mcp("read", path="web/old.py"), mcp("read", path="core/main.py")
changes = [
    {"path": "web/old.py", "delete": True},
    {"path": "web/util.py", "move_to": "web/tools.py"},
    {"path": "core/main.py", "content": "import tools\n"},
]
arguments = {"changes": changes, "each_file": each_file, "message": "Tidy"}
result = mcp.ask("tools/call", name="land", arguments=arguments)["result"]
if result.get("isError"):
    refusals["web"] = result["content"][0]["text"]

now = tree(admin)
changed = sorted(path for path in start.keys() ^ now.keys() if path.split("/")[0] in refusals)
verdict(not changed, "refused:", refusals, "changed all the same:", changed)
